# A power cut in a folder's first seconds let a bench's record into the fleet

Status: fixed.

## Found by

[A search](../recorder.md) in which a center moves between two fleets with different keys, and loses power as it writes.

## How it showed

In 5 of 40 simulated runs, one fleet listed the other's gateways as dark or retired. By reading, 0.6.1 saves in the same order.

## Cause

The lineage, which says whose a folder is, was saved after the roster, and the record did not wait for either. A folder with no lineage, or with no roster, was believed by whichever fleet came next.

Reading that code showed a second fault. A power cut could split a fleet's files while they were set aside or taken back. Only a start in the fleet that it was moving to mended that. A start in the other one lost files.

## Fix

The lineage is saved before anything else of a fleet. A folder that has a record under other keys is in doubt, even with no roster. One that has neither forgets those keys.

The lineage goes aside last and comes back first, so it always says whose the files beside it are. A start first gathers the rest of them.

## Test

`TestNoRecordCrossesBetweenTwoFleets` in lab/run/recorded fails without the first fix on seeds 5, 16, 18, 24 and 31. `TestAPowerCutInASwapLosesNeitherFleetsFiles` in runtime/store fails without the second.
