# A power cut left half a group key in the data folder

Status: fixed.

## Found by
A model that tested the operator's tools, by reading.

## How it showed
An unfinished save of the group key, the revocations or the new leaves was never removed.

## Cause
The list of such names lacked them.

## Fix
It has every file that is replaced.

## Cost
None.

## Test
`TestAnUnfinishedSaveOfAKeyOrOfRevocationsIsRemoved` in runtime/store.
