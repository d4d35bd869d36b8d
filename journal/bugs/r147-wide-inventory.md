# A wide inventory took the agent to 88 MiB

Status: fixed.

## Found by

A model testing odd files and limits.

## How it showed

60,000 rows in 19 MiB, and one reload.

## Cause

The file was held several times over.

## Fix

It is read line by line, and only its different ids are kept. That file now peaks at 51 MiB, and so does one of 63 MiB. 163,840 ids, which is all that the record holds, peaked at 63, and more are refused.

## Cost

The agent takes only 8 MiB through a pipe, and a row may have 65,536 separators.

## Tried in vain

A limit on rows refused a file that repeats its ids.

## Test

`TestTheMemoryForAnInventorysIDsDoesNotGrowWithItsWidth`.
