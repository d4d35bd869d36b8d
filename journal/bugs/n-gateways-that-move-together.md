# Gateways that move together take over 10 s to join

Status: open.

## Found by
`TestRealRuns/from_0.2.0_and_back`.

## How it showed
Twelve agents restart on another port, four at a time. One rehearsal of 13 left a range unanswered for 10 s, and the slowest request of that step took 3 to 9.7 s in the others. In the simulator, 74 of 200 runs with two rounds of such moves had a request that took 10 s. Most of those that were read came from a gateway that was still joining.

## Cause
Two simulated runs were read. A gateway that is itself joining holds a neighbor at its old address, presumably since the goodbye passed it by. Its verdict takes 6 s, as it does for several suspects in a small fleet. Meanwhile it contests the neighbor's new run, and no wait makes up for its consent. Such waits follow one another.

## Fix
None yet. A gateway that has had the goodbye could pass it to whoever asks about that run, which would shorten no wait.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestGatewaysThatMoveTogetherJoinWithinARequest` is expected to fail. The rehearsal has no excuse for it, and so fails now and then.
