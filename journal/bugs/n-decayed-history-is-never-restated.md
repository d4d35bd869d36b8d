# Bits that decayed in an open history left its events wrong

Status: fixed.

## Found by

A model testing the operator's tools.

## How it showed

Readers got a gap, and then events that added up to another list than the agent had, as complete.

## Cause

The file kept its size and date, so it was not read again.

## Fix

A read that misses an entry which the index has is a retry, and has the file read again. That restates what was lost.

## Test

`TestWhatDecaysInAnOpenHistoryIsRestated` in runtime/store.
