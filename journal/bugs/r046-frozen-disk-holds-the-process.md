# On a frozen disk the agent cannot exit

Status: open.

## Found by

A model testing for hangs.

## How it showed

The process stays until the disk thaws, though it has said goodbye and released its socket. So does `outage --retire`, if the disk freezes just before its permit.

## Cause

The kernel ends no process while one of its threads waits for a frozen file system, whatever the signal.

## Fix

None was tried. Only a second process that did all the writing would help, and that one would stay instead.

## Test

`TestAnAgentExitsThoughItsDiskIsFrozen` is expected to fail. It runs only with `-freeze`.
