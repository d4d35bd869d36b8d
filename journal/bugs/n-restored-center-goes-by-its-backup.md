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
Until the fetch, a list has the field `unfetched`, and an empty one is a retry. The command prints it, and exits 3. Beside the list of an agent that has fetched, it is left out.

## Cost
No file tells a restore from a restart. So a center that restarts with no link also exits 3, though it shows what it has confirmed. A client of release 0.6.0 does not read the field.

## Tried in vain
Refusing the list until the fetch, whatever the folder has. The commands' tests pass with that. It was not kept, since a center that restarts with no link could then not show its retirements at all.

## Test
`TestARestoredCenterTakesNoBackupForTheFleetsRetirements` in runtime/node.
`TestAListFromABackupIsARetryAndYieldsToAnother` in client.
