# A center's watch of the whole fleet never became synced

Status: fixed.

## Found by
A model that played `storm` and `rejoin` with 60,000 gateways on real machines.

## How it showed
The first `synced` took 18 to 135 s, or never came. In a storm's return, the centers also suspected the living 4,716 times.

## Cause
`synced` needed a moment with no doubt about any gateway. The center also asked for more than it could read, and filled its neighbors' links with relayed tries. [The notes](../wide-watch.md) have the rest.

## Fix
A wide list is judged by its oldest doubt. A center's watch slows down as it lags, chains its first list, sounds the list for a dead district, and relays no more than a default budget.

## Cost
A list of over 1,024 may say `synced` while changes of the last 5 s are still being confirmed. A center reaches at most 320 blocked gateways a second through relays.

## Tried in vain
More frequent passes, which cost too much.

## Test
`TestAWideListIsSyncedAndStaysSoWhileGatewaysKeepJoining`, `TestThePagesOfADeadDistrictHoldUpNoOthers` and `TestACenterSparesItsNeighborsWhenThousandsAreSlowToAnswer` failed before. So did `TestACenterSearchesADeadDistrictThoughNoFlankVouchesForIt`. On real machines, a part of the fix had both centers synced in `rejoin` within 21 s, and none in `storm`. The whole was not played there.
