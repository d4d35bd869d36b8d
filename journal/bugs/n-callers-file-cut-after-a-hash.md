# A callers file that breaks off within its last line can lift that token's limits

Status: open.

## Found by

A model testing the first fixes.

## How it showed

A copy that ended just after the last hash made that token one for the whole fleet.

## Cause

The limits come last in a line, and are optional. Such a file has the same bytes as a whole one that an editor saved with no last line end.

## Fix

None. No reader can tell the two apart. A mark in each new token that it has limits would, and was not built. `token` itself no longer leaves half a line.

## Test

`TestAFileThatBreaksOffGrantsNoMore` is expected to fail.
