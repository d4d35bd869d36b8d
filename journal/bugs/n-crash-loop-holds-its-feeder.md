# A crash loop gets its feeder refused for as long as it lasts

Status: open.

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

By reading: each run echoes its neighbors, which ends their trial, so it is never denied. Its word is seldom fetched in that time, since a keeper calls no doubted neighbor, and the origin calls about every 2 s. [A flapping link](n-flapping-link-holds-its-feeder.md) probably has the same cause.

## Fix

None was tried.

## Cost

None yet.

## Tried in vain

Nothing.

## Test

`TestACrashLoopDoesNotHoldUpItsFeeder` in lab/sim is expected to fail: 80 of 175 ranges are refused for 10 s. `TestOneCrashDoesNotHoldUpItsFeeder` is its control.
