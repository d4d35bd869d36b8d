# A crash loop gets its feeder refused for as long as it lasts

Status: fixed. Short attempts can still miss every life on a slow path, [as with a flapping link](n-flapping-link-holds-its-feeder.md).

## Found by

A tester of the core, on real agents.

## How it showed

One of 12 agents was killed soon after each start, for 35 s, while others listed its feeder of 4. That breaks P9. It takes a life of about two round trips, and a pause shorter than a verdict.

| Round trip | Up, down | Ranges that waited over 10 s | Longest |
|---|---|---|---|
| 0.6 s | 1 s, 5 s (the packaged service's delay) | 38 of 74 | 33 s |
| 1.2 s | 2 s, 5 s | 40 of 72, twice | 46 and 49 s |
| 80 ms | 0.2 s, 2.5 s | 19 and 29 of 72 | 28 and 34 s |
| 80 ms | 0.2 s, 5 s | None | 3.8 s |
| 80 ms | One crash | None | 3.8 s |

0.4.0 has it too, with 32 s at 0.2 and 1.5 s. Its verdict was quicker, so at 0.2 and 2.5 s it waited only 2.7 and 11.6 s.

With a new address at each start, up for 2 s and down for 0.5 s, the feeder waited 15 to 30 s in 8 of 13 episodes that followed another gateway's loop. In a fresh fleet none of 15 did. That form was not traced, and has no test.

## Cause

By reading: each run echoes its neighbors, which ends their trial, so it is never denied. Its word is seldom fetched in that time, since a keeper called no doubted neighbor, and the origin calls about every 2 s. [A flapping link](n-flapping-link-holds-its-feeder.md) probably has the same cause.

## Fix

Once a keeper has heard a neighbor come back from a second's silence, it calls that one whenever it misses its tries: once a round, or four times a round trip if that is longer. It does so only with budget to spare and at most three neighbors missing, and not if that one is jammed, lags or answers late.
On real agents at 80 ms, no range of 72 now waits over 5.4 s. In the simulator, of 1,050 attempts of 10 s, so many were refused:

| Fault, round trip | Up, down | Before | A call with each of the detector's tries | **Once a round** |
|---|---|---|---|---|
| Crashes, 80 ms | 0.2 s, 2.5 s | 435 | 0 | 0 |
| Crashes, 0.6 s | 1 s, 5 s | 311 | 0 | 1 |
| Crashes, 1.2 s | 2 s, 5 s | 44 | 7 | 6 |
| Flaps, 80 ms | 0.2 s, 2.8 s | 331 | 23 | 0 |
| Flaps, 80 ms | 0.1 s, 2.9 s | 800 | 348 | 1 |
| Flaps, 0.6 s | 0.5 s, 4 s | 765 | 254 | 6 |

At 0.6 s, an attempt of 3 s has little time in which a life can serve it. On real agents, with attempts of both lengths, 17 of 74 ranges still waited over 10 s.

With a new address at each start, each run was contested until the last one's verdict, so it did not speak, and was then held, so it was not denied.
A run that follows one which died unacknowledged is now [on probation](../chatter.md#a-crash-loop-at-new-addresses). The simulated waits went from between 24 and 50 s to 9.5 s at most.

## Cost

Up to ten small datagrams a second from each keeper, while such a neighbor is missing. A single crash costs nothing.

## Tried in vain

Calling every neighbor that misses its tries, without that sign, saved the wait for a second glimpse. But it fed a deep queue, and tests of a storm and of a slow neighbor had refusals.
Sparing a neighbor that says that its link is narrow or fragile: those that flap say so too, and 29 to 59 attempts were refused.
Having a retry call at once the member that the last attempt had waited for: 163 of 360 clients with attempts of 3 s waited over 10 s, against 119.

## Test

`TestACrashLoopDoesNotHoldUpItsFeeder` and `TestACrashLoopAtNewAddressesDoesNotHoldUpItsFeeder` in lab/run/sim.
