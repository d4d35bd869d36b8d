# A carrier that loses under half of the leaves gets them denied

Status: limit. It lies outside L2, whose leaf can reach both sites.

## Found by
The model of [the design](../leaves.md), in 68 runs of 120.

## How it showed
A cell, or a carrier with a minority of the leaves, drops all their traffic. They run on, and are `not_found` with no mark.

## Cause
- **Run A:** A storm cuts the power of a set S of leaves at time t, with no goodbye.
- **Run B:** The carrier drops all traffic of S from t.

Nobody else receives anything different. By the design's definition, a host goes on listening in A if S is at most half of its own leaves, or if it has under 8 and still hears one. L3 then demands denials within K + 20 s, and they are unmarked. So they are in B.

The same holds at first for a larger S, until over half of a host's leaves have missed a keep-alive. Let the storm in A take only those that have, and let the NAT forget all mappings at t. A call to any of the rest then fails in both runs.

The threshold is a choice: a lower one marks more true denials in each storm. No threshold separates the two runs.

## Fix
None for those. A host is deaf, and denials are marked, once over half of its leaves are overdue or have lapsed. It counted only the lapsed before, which took 13 s longer than the proof allows.
It is deaf sooner if most of the keep-alives that are just due fail to come, or if it hears no leaf at all.

## Cost
None.

## Tried in vain
Nothing.

## Checked by a second reader, a model

The proof holds: a storm can take any set that a carrier can. The paragraph on a larger set was written after that check.

Another reader checked that paragraph. It holds on a private APN too, since a host cannot know that no firewall there forgets. With 55 to 70% of 40 or 200 such leaves lost at once, one simulated fleet of six had unmarked denials: 2 of its 22 leaves, for 0.3 s.
The proof takes the design's definition of a listening site as given, so it shows that some threshold is needed, and not that a half is the best.

## Test
`TestACarriersLossGetsLeavesDeniedOnlyUntilHalfAreLost` holds the rate. The checker counts these denials as `leaf_out_of_reach`, and its own tests fail one leaf more than half, 2 s after the time allowed.
