# An outage that ended before its verdict was in no event and no gap

Status: fixed.

## Found by
A model that tried the day's fixes on real agents.

## How it showed
A gateway with a round trip of 2.4 s lost its link for 14 s: 4 of 6 tries. Beside slow links, a feeder lost power for 6 to 8 s, and only its outer gateways had a gap.

## Cause
The gap needs a suspect of 5 s, or the word of a neighbor. The slow gateway answered before the watcher's fourth try, and its neighbors say nothing once they have had their verdicts. A feeder's inner gateways have no living neighbor, and are asked late.

## Fix
The watcher also goes by its own doubt. A member that answers a required question 3 s late, or that has restarted after 3 s in doubt, gets a gap. A suspect is dated from the start of the doubt about its stretch.

## Cost
A few more gaps on lossy links.

## Tried in vain
Giving neighbors longer to prove that their own link worked. They had, and the verdict kept them silent.

## Test
`TestASlowGatewaysSilenceIsInTheHistory` failed on 5 seeds of 8 before the fix, and `TestAFeederThatReturnsBeforeItsVerdictsIsInTheHistory` on all.
