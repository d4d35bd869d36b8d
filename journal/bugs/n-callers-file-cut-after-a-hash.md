# A callers file that breaks off within its last line can lift that token's limits

Status: fixed.

## Found by

A model testing the first fixes.

## How it showed

A copy that ended just after the last hash made that token one for the whole fleet.

## Cause

The limits come last in a line, and are optional. Such a file has the same bytes as a whole one that an editor saved with no last line end.

## Fix

No reader of the file can tell the two apart, so the token does. One that has limits ends in their length, and is refused if its line has shorter limits.
Release 0.6.0 reads the same file.

## Cost

A token of release 0.6.0 has no such ending, and must be made anew to be protected. A new one's limits cannot be lifted by an edit.

## Tried in vain

The first fix checked only a last line with no line end. A model testing the operator's tools found that the next `fernmoor token` adds that line end, and so lifted the limits after all.

On paper: limits before the hash would keep 0.6.0 from reading the file. Refusing every last line with no line end would lock out callers after an ordinary edit.

## Test

`TestAFileThatBreaksOffGrantsNoMore` in ways/access cuts at every byte.
