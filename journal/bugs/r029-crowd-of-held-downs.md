# Held downs came out for gateways that had returned during a fade

Status: fixed.

## Found by
A model testing the clients.

## How it showed
47 of 100 gateways that were back in time were reported down. In a test, so was one whose lookup took 6 s.

## Cause
Only 32 are looked up at a time, and the rest came out after 0.7 s. A lookup that settled nothing in 4 s counted as a denial.

## Fix
A `down` waits for a denial. The range of those that get no turn is listed, and one page denies a whole district. Those that no page reaches rest on the watch after 4 s, if lookups are being answered and find nobody. With no answer at all, they wait 30 s, which is as far as a synced watch may lag.

## Cost
While lookups are refused, a `down` comes up to 30 s late, where 0.6.0 said 4 s. Hundreds that lie scattered among the living come up to 4 s late. On a busy machine, the last of a real district of 300 came 1.9 s late, against 2.4 s without the page, in one run each.

The 4 s cannot be kept for a lookup that is not answered. A gateway at a round trip of 3 s returns just in time, and a fade of 1.5 s takes its news and the first try of the lookup. For 4.5 s the agent sees just what it would if that were dead. A `down` at 4 s would be false.
They are kept wherever lookups are answered within 4 s, for any number of gateways.

## Test
`TestLookupsThatAreAnsweredWithinFourSecondsHoldNoDownForLonger`, `TestNoneOfACrowdThatReturnedInAFadeIsGone`, `TestAPageDeniesOnlyThoseThatItCoversAndLacks`, and `TestADownWaitsForItsLookup`, which again gives a district one second.
