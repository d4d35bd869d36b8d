# A restore onto a machine from a bench brought the bench's retirements

Status: fixed.

## Found by
A model testing the operator's tools.

## How it showed
A center was restored, by the manual, onto a spare that had run on a bench with another key. Every complete list then lacked a dark gateway whose id the bench had retired.

## Cause
No backup overwrites a file of retirements, so that it loses none. But it did overwrite the `lineage` that showed those to be the bench's.

## Fix
Such a file's name ends with the fingerprint of a key or authority of its fleet. At a start, one whose fingerprint is neither in the lineage nor in the settings is renamed to `former-*`.

## Cost
A backup that is two rotations old can have the folder's own file renamed. The agent then fetches those retirements from the fleet.
A backup or a bench of release 0.6.0 has no fingerprints, and [cannot be told](n-spares-spread-their-bench.md).

## Tried in vain
Nothing.

## Test
`TestARestoreOverABenchsFolderBringsNoneOfItsRetirements` in runtime/node.
