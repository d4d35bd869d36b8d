# Gateways that move together take over 10 s to join

Status: fixed.

## Found by
`TestRealRuns/from_0.2.0_and_back`.

## How it showed
Twelve agents restart on another port, four at a time. One rehearsal of 13 left a range unanswered for 10 s, and the slowest request of that step took 3 to 9.7 s in the others. In the simulator, 74 of 200 runs with two rounds of such moves had a request that took 10 s. Most of those that were read came from a gateway that was still joining.

## Cause
Two simulated runs were read. A gateway that is itself joining holds a neighbor at its old address, presumably since the goodbye passed it by. Its verdict takes 6 s, as it does for several suspects in a small fleet. Meanwhile it contests the neighbor's new run, and no wait makes up for its consent. Such waits follow one another.

## Fix
A gateway keeps its neighbors' goodbyes for 15 s or a little more, and repeats one to whoever says that it misses that gateway (`gateway/departed.go`). No wait is shorter. [Watches ignore such a goodbye](n-repeated-goodbye-downs-the-living.md).

In 300 simulated runs with two rounds of such moves, 88 had a join of over 10 s, and now none has. The slowest join of the middle run went from 8.5 to 4.8 s, and of all from 13.9 to 9.4 s.
The two slow runs that were read had lost power before their goodbyes were out, so they are crashes.

Real rehearsals, 16 of each build, four at a time on four cores, all passed. The p99 of the two steps that move ports was over 5.4 s in 5 steps of 32 before, with 7.6 s at most, and in none after.
Twelve more, on a later build and beside the test suite, all passed, with one step of 24 over that, at 6.2 s.

## Cost
One small datagram for each such word, and up to 32 entries.

## Tried in vain
Nothing.

## Test
`TestGatewaysThatMoveTogetherJoinWithinARequest`, and the rehearsal.
