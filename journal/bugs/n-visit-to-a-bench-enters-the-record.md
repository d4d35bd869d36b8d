# A center that visited a bench took what it saw there for its own fleet's

Status: fixed.

## Found by
A model testing [the fixes for folders in doubt](n-doubted-folders-hide-the-dark.md).

## How it showed
A center of a fleet of 9 ran for 15 s on a bench of 3 with another key. Back home it listed the three as dark, in 2 runs of 2. A retired id that ran on a bench of any size also lost its retirement in the whole fleet, in 3 of 3.

## Cause
Its watch wrote to the folder's record while that was in doubt. On a bench of under half the fleet's size no verdict comes for a day.

## Fix
During the doubt, what the gateway sees goes to `interim-outage`, and to a copy of the history. `interim-lineage` names their fleet. They join the record if the folder turns out to be that fleet's.
They are removed if it does not, or at a start under other keys. Only an operator's decisions go to the folder's own retirements. This replaces the dropping of strangers at a verdict.

## Cost
The history is copied once, which takes up to 100 MB for the time of the doubt. With no room for that, its events wait in memory.
If a whole fleet gets a new key, and goes back to the old one before the verdict, the history has a gap for that time. A cursor from then is refused.

## Tried in vain
Leaving the sightings out of it. A model testing the fix showed that one from the bench later undid a retirement at home. They are now held back in doubt, and none is saved meanwhile.

## Test
`TestAVisitToABenchLeavesNothingInTheRecord` and `TestSightingsNeitherLeaveNorEnterAFolderInDoubt` in runtime/node, and `TestWhatIsSeenInDoubtCountsOnlyInThatFleet` in runtime/store.
