# A rollback by the manual opened a guarded API, or left the gateway down

Status: fixed.

## Found by

A model that ran a fleet by the manual alone.

## How it showed

With `callers` removed, a loopback API needed no token, and any other kept 0.5.0 from starting.

## Cause

The page said only to remove the setting.

## Fix

It has a command that puts `token_file` in its place, and steps for `gateways`, which it lacked.

## Test

`TestPackages` runs the commands of both pages with real packages and agents, in packaging/testdata/manual.sh.
