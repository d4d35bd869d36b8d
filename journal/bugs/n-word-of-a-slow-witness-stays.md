# Word of a slow witness was never taken back

Status: fixed.

## Found by
The test `TestScramblingEveryRosterBreaksNoPromiseAfter30Seconds`, once verdicts took a second more.

## How it showed
Half a minute after junk, a storm had feeders refused for 10 s in 6 of 30 seeds. Release 0.4.0 had none.

## Cause
The fix for K3 tells all neighbors of a slow witness at once, and lengthens every verdict in sight of one. Far neighbors kept that word until the next sweep, minutes later.

## Fix
The audit tells those who were warned once no neighbor is slow. That leaves [2 of 30](n-crash-shows-late-after-junk.md).

## Cost
One Sync to each such neighbor.

## Tried in vain
Ignoring a stated loss changed none of the six.

## Test
`TestAllNeighborsAreToldOnceNoWitnessIsSlow`.
