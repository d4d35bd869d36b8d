# A restored center listed its backup's retirements, and undid none with exit 0

Status: open. It is fixed for `--unretire`, and for an agent that reaches its fleet within 5 s.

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
Refusing the list until the fetch, whatever the folder has. The commands' tests pass with that. It was not kept, since a center that restarts with no link could then not show its retirements at all.
Not built, for want of time: a field in the reply, so that the command gives the list and exits 3.

## Test
`TestARestoredCenterTakesNoBackupForTheFleetsRetirements` in runtime/node. Its check of the list with no link is marked.
