# The end of a pair took its link for 64 kbit/s, and its district was denied after a restart

Status: fixed.

## Found by
A model that tested weak ways found the denials. The model that ported its patches traced them to the link's rate.

## How it showed
A district restarted behind a pair whose inner end lost a fifth. Its gateways were denied after their joins were acknowledged: in 6 simulated fleets of 40, and in 2 of 3 real runs.

## Cause
A train's cars are never relayed, but they went to all neighbors. Once the district had stopped, nearly all of the end's neighbors lay behind the block, so two trains were lost, and it took its 1 Mbit/s for 64 kbit/s.
When the district came back, its queues were full for as long as the block lasted, and no further train left. It passed on too few vetoes.

## Fix
A train leaves out the neighbors that have needed a relay for 15 s. With that alone, none of 64 such fleets denied, and 4 requests were refused, against 132.

## Cost
A gateway with under four other neighbors no longer measures its link.

## Tried in vain
- Receipts for arrivals and a longer lease, without this: the one fleet that we traced still denied, and had 249 refusals. They are needed [behind a link that is really narrow](s-restart-behind-a-narrow-pair.md).
- Leaving out every relayed neighbor. A narrow link that fills brings in relays too, and 14 radios of 20 then never learned their rate.
- Searches that cross by the way that carried the arrivals were not built. In that trace the tie stood and named both ways, so the searches did cross there.

Why no train leaves a slow link that repair keeps full was not traced.

## Test
`TestATrainLeavesOutTheNeighborsBehindABlock`, and `restart` in `TestNobodyInABlockedDistrictIsDenied`.
