# After a rollback, an older decision on a retirement can win

Status: open.

## Found by
A tester of the fixes to the record, on real agents. Thirty random histories on this release alone had no failure.

## How it showed
| Steps | Result |
|---|---|
| X dies. Back up, retire X, roll back to 0.3.0, upgrade, and restore the backup | The retirement is lost, in 3 runs of 3 |
| Retire and unretire X, and crash. Retire X under 0.3.0, and upgrade through 0.4.0 | The retirement is lost, in 2 of 2 |
| Retire X, and back up. Unretire X under 0.4.0, upgrade, and restore the backup | X is retired again, and missing from the outage list, in 2 of 2 |

## Cause
From reading, in that order: 0.3.0 drops the mark on dates of this boot, so the merge takes the backup's copy of the death for a later return. `LoadRetirements` ranks an undated retirement below the old undoing in the second copy. `restoreUndoings` records no undoing that was made under 0.4.0.

## Fix
None yet.

## Cost
None.

## Tried in vain
Nothing.

## Test
None yet.
