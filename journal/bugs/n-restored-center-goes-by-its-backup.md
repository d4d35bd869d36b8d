# A restored center listed its backup's retirements, and undid none with exit 0

Status: fixed.

## Found by
A model testing the operator's tools.

## How it showed
Until it had fetched, `outage --retired` gave the backup's list. `--unretire` of a later retirement printed 0, and exited 0.

## Cause
[The wait for the fetch](n-retired-list-before-the-fetch.md) left out any folder that has a record, and undoings.

## Fix
Both wait for the fetch in the first 5 s of a run. An undoing that finds nothing before the fetch is a retry.

## Cost
An agent that reaches nobody for longer lists the retirements that it last knew, as one that is cut off does. Its outage list is not complete. No file tells a restore from a restart, and a center that restarts in a storm must still show what it has confirmed.

## Tried in vain
Nothing.

## Test
`TestARestoredCenterTakesNoBackupForTheFleetsRetirements` in runtime/node.
