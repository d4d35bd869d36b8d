# A crash loop with runs of an eighth of a second held up its feeder

Status: fixed.

## Found by
A model that tested the recent fixes of the core on real agents.

## How it showed
A gateway died about 0.13 s after each start, and started again within a second. All 30 ranges over its feeder got `retry` for their whole 10 s, against none of 20 on the preview of 0.7.0. Runs of 0.16 s gave waits of up to 6.6 s.

## Cause
[The fix of `silent_ms`](s-silent-ms-reaches-back.md) keeps a run from answering for a round and a half, and its first calls leave after one round. A run that ends in between renews its neighbors' wait, and never answers.

## Fix
For as long as a run gives no word, it gives no other sign of life either. It ignores members' probes, helpers' calls and pleas. So a run either ends unheard, and the verdict comes, or it lasts until it can be found.
It also keeps the calls of that time, and answers them as soon as it answers a try. Without that, runs of 166 ms could still be heard by many tries and by no call.

## Cost
A gateway that restarts at once is heard by its neighbors up to 0.15 s later. A run of 0.15 to 0.2 s is found more often, and a neighbor that has not heard it still dates its silence from the run before.

## Tried in vain
- [Answering all early queries](../patches/s-briefest-crash-loop-keeps-early-calls.patch) right behind the first calls ended the refusals. But it brought the wrong `silent_ms` back for runs of 110 to 190 ms. In a fleet of over 32, only six peers get a first call before the first echo, and the denier is seldom among them. For the same reason, a query that arrives between 150 ms and that echo can still cause it.
- Ignoring only the neighbors' probes left 89 to 175 of 175 ranges refused, since the run still answered helpers and pleas. Ignoring those too left up to 75, since a former neighbor's challenge made it a neighbor again.

## What is left
The finder's script on real agents had none of 10 ranges refused with runs of 0.12 s, against all 10 before. With runs of 0.16 s it had 1 of 10. In the simulator that was 4 of 4,200, all with runs of 153 to 158 ms. Such a run is [up for only a moment](n-flapping-link-holds-its-feeder.md).

## Test
`TestACrashLoopOfTheBriefestRunsDoesNotHoldUpItsFeeder` tries 13 lengths from 110 to 194 ms. Seven failed before the fix.
