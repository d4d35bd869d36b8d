# A backup of 0.6.0 that was restored onto a machine from a bench got the bench's retirements

Status: fixed.

## Found by
A model testing [the fix for later backups](n-restore-over-a-benchs-folder.md).

## How it showed
The other center's complete list lacked a dark gateway whose id the bench had retired.

## Cause
Such a backup has no `lineage`, so the bench's stays, and fits the bench's retirements. The folder is then accepted for the backup's roster, as if the whole fleet had been given a new key.

## Fix
A lineage is saved with its roster's size, and up to 32 of its ids. A start may find it with none of the present keys, beside a roster of which its own had half at most. It has then outlived its folder: it is removed, and the retirements that bear its fingerprint become `former-*`.
Among 12 real agents, both centers' lists lacked the dark gateway before, and had it afterwards, as they do if the folder is emptied first.

## Cost
The lineage, of under 1 kB, is written again with each roster that has grown.
A fleet may double during a rollback and also replace its key. Retirements that 0.6.0 has not rewritten are then set aside, and come back from the neighbors or the outage file.
A bench that had most of the fleet's ids still passes for the fleet under an earlier key, with or without a restore.

## Tried in vain
Nothing.

## Test
`TestABackupWithNoLineageGetsNoneOfABenchsRetirements` in runtime/node, and `TestALineageKeepsItsRetirementsUnlessAnotherFleetsRosterHasReplacedItsOwn` in runtime/store.
