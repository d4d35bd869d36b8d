# A center that visits a bench takes what it sees there for its own fleet's

Status: open.

## Found by
A model testing [the fixes for folders in doubt](n-doubted-folders-hide-the-dark.md).

## How it showed
A center of a fleet of 9 ran for 15 s on a bench of 3 with another key. Back home it listed the three as dark, in 2 runs of 2. A retired id that ran on a bench of any size also lost its retirement in the whole fleet, in 3 of 3.

## Cause
Its watch writes to the folder's record while that is in doubt. On a bench of under half the fleet's size no verdict comes for a day.

## Fix
None. There was no time. A record of its own for the time of the doubt would be the next thing to try.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAVisitToASmallBenchLeavesNothingInTheRecord` in runtime/node is marked.
