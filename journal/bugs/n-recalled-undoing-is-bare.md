# An undoing that only the outage file had lists an id that was never installed

Status: fixed.

## Found by
[The search](../recorder.md#the-searches-of-the-keeper), on seed 410135.

## How it showed
In simulation. A center that is cut off alone undoes the retirement of an id that only its inventory has. Its disk has room for the outage file, and not for the register's. It restarts, and after the heal a center with no inventory lists that id as dark.

## Cause
The outage file has only the version. The entry that was made of it lacked the mark that only an inventory has named the id.

## Fix
It takes that mark from the retirement that it undoes.

## Test
`TestSeedsThatHaveFailed` in lab/run/recorded.
