# A district that restarted behind a narrow pair was denied after its joins were acknowledged

Status: fixed.

## Found by
A model that tested weak ways, which also wrote the receipts.

## How it showed
The inner end of the pair had 64 kbit/s. In 6 of 72 simulated runs, the far side denied gateways in the first seconds after their acknowledgement.

## Cause
- A timer acknowledged the join, whether or not its veto had crossed. A joiner that had heard of no tie sent no veto at all.
- If the inner end had restarted too, the others knew no member. They remembered their fleet, took themselves for cut off, and acknowledged themselves.

## Fix
- A joiner is told of any tie. It is acknowledged on a receipt from the way, which says that every side has its veto, or after 15 s.
- Those who could deny it keep that veto for 13 s, in place of 6.5.
- A joiner that reaches members, and needs relays for three, tells the other joiners not to found a fleet. They pass that on, with less time at each hop.

| | Runs that deny, of 72 | Wrong answers | Refusals |
|---|---|---|---|
| Before | 6 | 96 | 656 |
| Receipts, and the longer lease | 3 | 7 | 878 |
| And no founding | 0 | 0 | 950 |
| As it stands | 0 | 0 | 746 |

## Cost
Refusals behind such a pair, as in the table: each run has about 350 requests. A join beside a tie takes 15 s if the way runs an earlier release, or if none is named. The death of a gateway that joined behind a tie is denied 6.5 s later.

## Tried in vain
A joiner at first renewed its veto for as long as receipts came, even with no tie. Junk then kept a fleet busy for good.
A lease of 13 s on the wire was dropped unmeasured, since earlier releases know an arrival's veto by its length.

## Test
The case `walled/district-restarts-behind-a-narrow-pair`, `TestAJoinerThatHangsOnTheEndOfAPairWaitsForATie` and `TestWordOfAJoinerThatReachesAcrossABlockIsPassedOnAndLapses`.
