# On a frozen disk the agent cannot exit

Status: limit. It is the kernel's rule, and gives no wrong answer.

## Found by

A model testing for hangs.

## How it showed

The process stays until the disk thaws, though it has said goodbye and released its socket. So does `outage --retire`, if the disk freezes just before its permit.

## Cause

The kernel ends no process while one of its threads waits for a frozen file system, whatever the signal.

## Fix

None was tried. Only a second process that did all the writing would help, and that one would stay instead.

## Checked by a second reader, a model

No signal ends a thread that waits there. A check before each write leaves a moment in which the disk can freeze, and the kernel's own workers for asynchronous writes belong to the process too.
With a second process for the writing, the agent could exit. But the service would still have a process that holds the folder, so no new agent could start, and the operator would gain nothing. I did not run the test, which freezes a file system.

## Test

`TestAnAgentExitsThoughItsDiskIsFrozen` is expected to fail. It runs only with `-freeze`.
