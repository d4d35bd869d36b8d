# A rollback by the manual ended a center's watch

Status: fixed.

## Found by

A model that ran a fleet by the manual alone.

## How it showed

With `inventory` removed and no `picture`, the agent watched nothing.

## Cause

The page said only to remove the setting.

## Fix

It has a command that puts `picture` in its place.

## Test

`TestPackages` runs the commands of both pages with real packages and agents, in packaging/testdata/manual.sh.
