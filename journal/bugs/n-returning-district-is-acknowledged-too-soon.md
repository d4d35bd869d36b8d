# A district that returned behind a pair was denied after its acknowledgement

Status: fixed.

## Found by
Models that restarted a tied district of real agents on full cores. They saw it twice. It needs no full core.

## How it showed
Twelve of 36 gateways were tied to the rest by one pair, stopped cleanly, and started again 25 s later. They were acknowledged after 4 to 6 s, and the far side denied them until 8 s. That happened in 18 of 24 simulated fleets.
It did not show if they were off for 5 s or less, crashed, or were tied by a bridge that reached everybody, in 68 other runs.

## Cause
Nobody was left behind the block, so the tie lapsed. The joiners found their place among one another within half a second, and then waited only for the time of a usual repair. Repair through two relays takes longer.

## Fix
A joiner that is not sure of its place waits 5.2 s longer if an eighth of its neighbors need relays. That is the time which a new tenure gets near a block. If it already knows of a tie, those seconds count from its start, so that a join which has taken long takes no longer.
None of 72 such fleets has a denial.

## Cost
Such a district is acknowledged after about 10 s. It is found meanwhile, as before.

## Tried in vain
Waiting only while the joiner counts under half of its fleet left 16 of 24: the view of the pair's far end brings the count back. Not waiting where a tie is known left 3 of 48, since the district still had word of a tie that the far side had dropped.

## Behind a lossy pair
Where the pair's inner end lost 20%, 9 of 24 fleets still denied, four of them for over 25 s. Repair did not get across, and the far side had noted that this end hides nobody. It kept that note for a minute, so it sought no proof of a tie.
The note now ends when the end's view changes, and none of those 24 denies.

At 30% loss, 2 of 24 still denied for a moment, since the joins were acknowledged before the proofs had met. So a joiner waits up to 15 s for a tie if it reaches at most three members directly, and those all need relays or a tie has just lapsed.

We had guessed that the join needs a receipt from across. No trace showed a veto that was sent and did not arrive, so none was built.

## Test
`TestADistrictThatReturnsBehindAPairIsNotDeniedOnceAcknowledged`, `TestADistrictThatReturnsBehindALossyPairIsNotDenied` and `TestAJoinerThatHangsOnTheEndOfAPairWaitsForATie`.
