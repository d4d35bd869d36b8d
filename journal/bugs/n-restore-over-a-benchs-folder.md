# A restore onto a machine from a bench brought the bench's retirements

Status: fixed.

## Found by
A model testing the operator's tools.

## How it showed
A center was restored, by the manual, onto a spare that had run on a bench with another key. Every complete list then lacked a dark gateway whose id the bench had retired.

## Cause
No backup overwrites a file of retirements, so that it loses none. But it did overwrite the `lineage` that showed those to be the bench's.

## Fix
Such a file's name ends with the fingerprint of a key or authority of its fleet. At a start, one whose fingerprint is not in the lineage is renamed to `former-*`. It is taken back once that key turns out to be the fleet's.

## Cost
After a restore from before a rotation, the folder's own later retirements count only once the fleet has been asked.
Release 0.6.0 kept no fingerprints, so this does not help with [its benches](n-spares-spread-their-bench.md). [Its backups](n-old-backup-over-a-benchs-folder.md) needed another fix.

## Tried in vain
Going by the present key too, and taking nothing back. A model testing that showed two faults. One more start on the bench merged the files, and a start with the backup's old key lost a retirement that had not spread.

## Test
`TestARestoreOverABenchsFolderBringsNoneOfItsRetirements` in runtime/node, and `TestRetirementsOfAKeyThatABackupLacksWaitUntilThatIsKnownAsTheFleets` in runtime/store.
