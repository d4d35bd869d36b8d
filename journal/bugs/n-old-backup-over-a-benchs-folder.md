# A backup of 0.6.0 that is restored onto a machine from a bench gets the bench's retirements

Status: open.

## Found by
A model testing [the fix for later backups](n-restore-over-a-benchs-folder.md).

## How it showed
The other center's complete list lacked a dark gateway whose id the bench had retired.

## Cause
Such a backup has no `lineage`, so the bench's stays, and fits the bench's retirements. The folder is then accepted for the backup's roster, as if the whole fleet had been given a new key.

## Fix
None. There was no time. The lineage could name some ids of its roster, and so show that another roster has been copied over that.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestABackupWithNoLineageGetsNoneOfABenchsRetirements` in runtime/store is marked.
