# In a fleet of over 1,024, a gateway that joined beside a block was denied a minute later

Status: fixed.

## Found by
A model that tested the core on real agents. Another had found the second form by reading.

## How it showed
A third of 1,100 gateways were blocked from all but one. From 61 s after their acknowledgement, the district said `not_found`, marked, for 12 of 20 newcomers on the other side.
The second form is a side of over 1,024 that gets only a few links back after a cut. All of it counts as arrivals.

## Cause
An arrival's veto is a lease, and one link can renew only 1,024. So in a large fleet, one on the large side stopped after a minute. And a way that had 1,024 took no more.

## Fix
In such a fleet, whoever should be the arrival's neighbor keeps it as a loss behind the tie, so its veto needs to cross only once.
A gateway that has no room for more losses denies no id of its roster that it has never held, as one that has started during the block does. A full way takes the arrivals in turns.

## Cost
If such a gateway dies across the block, and no view or earlier contact has given its address, it gets `retry` until the block ends.

## Tried in vain
Nothing. A tie that carries the date of the cut would mend only the second form.

## Test
The fix has only tests of one gateway: no fleet of over 1,024 was played with it.
`TestInALargeFleetAnArrivalIsKeptForAsLongAsItsTie` and `TestMoreArrivalsThanAWayCanRenewTakeTurns`.
