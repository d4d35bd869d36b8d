# A read-only disk withheld the stored history

Status: fixed.

## Found by

A model testing what is stored.

## How it showed

`/v1/events` gave 503.

## Cause

The file was opened for writing, to sync it.

## Fix

If that fails it is opened for reading.

## Test

`TestAHistoryThatCannotBeWrittenIsServed` in runtime/store.
