# Behind a firewall, queries and answers for strangers were lost

Status: fixed.

## Found by
A model that traced the generated storms for refusals.

## How it showed
`firewall` broke P9 now and then, with a range at any time of the block, or with any request of its first seconds.

## Cause
A gateway has paths through relays only to its neighbors. So one that reached only the centers lost all its calls to strangers, until it heard a way named, which took 8 to 14 s. And about one range in four had a collector behind the firewall, whose answers reached no origin. Origins waited for that one, and never took the ferry.

## Fix
A gateway that reaches at most three neighbors sends its queries and reports for strangers through its relay, unless that has been full in the last 10 s. It also takes that relay for a ferry. An origin beside a tie searches by itself once its collector has left two questions unanswered.

## Cost
A center with room relays those queries and reports.

## Tried in vain
See [the trials](../mishaps-traced.md#what-lost).

## Test
`TestAGatewayThatReachesOnlyTheCentersCallsStrangersThroughThem` had 24 of 30 attempts refused before the fix, and `TestTheFeedersOfADistrictThatReachesOnlyTheCentersAreListed` 12 of 170. The ferry at the relay has no test of its own.
