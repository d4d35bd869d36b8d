# After a site's long outage, one lost try missed L4

Status: fixed.

## Found by
A model that searched simulated fleets with leaves.

## How it showed
After 42 minutes without a site, leaves try it every 25 s. With their first try lost, 12 of 20 were not back 30 s after its return.

## Cause
Only a leaf's own tries told it of the return.

## Fix
The other site calls the leaf, which then tries at its first pace again.

## Cost
Up to three calls for each leaf as a site returns, on a quarter of the holder's budget. It does not help if both sites were off.

## Tried in vain
The call alone. The tries that it brings on can all be lost, and the next came 25 s later.

## Test
`TestLeavesAreBackAtASiteThatWasLongOffThoughTheirFirstTriesAreLost`
