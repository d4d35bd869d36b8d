# A district that returns before its flanks have claimed it

This design was last in 8ef3dc8. [Tenure](tenure.md) replaced it.

## Problem

Of 12 random storms at 2,000 gateways (seeds 3401 to 3412), six had a storm p99 over 3 s, and six a join p99 over 7 s. We expected more holes among the dead.
Instead most of the slow requests came while a district was returning, within seconds of its death.

A table of when each returner passed each step of its admission, by its place on the line, showed a V. Where the flanks hold a claim, grants split it in logarithmic time.
Where they do not yet, each joiner needs word that no claim passes over its neighbor, and that word went from one to the next at 20 gateways a second. The middle waited for the cold start's hold-down.
The same table showed arrivals ending 3 to 4 s after the start, and returners with no claim until then. They had waited for their candidates to settle, which included the dead peers on their disks.

## Options

Storm p99 and join p99, in seconds. Single runs.

| Option | Seed 3406 | Seed 3411 | Seed 3410 | Verdict |
|---|---|---|---|---|
| Before | 5.8, 9.1 | 5.8, 11.3 | 3.8, 10.7 | |
| Start the arrival when the adjacent neighbor says that it is adjacent, and keep its result when a nearer one comes | 3.0, 9.2 | 2.5, 8.8 | 3.3, 8.9 | Kept |
| Also double the cleared stretch: a neighbor within it adds its own | 3.5, 6.7 | 2.5, 7.4 | 3.3, 5.7 | Kept |
| Admit a joiner that has been stable for 1 s and has a clear neighbor at any level | | | | Not built. In a mass rejoin two interleaved lists can each be stable for that long, while one holds a long claim |
| Let the flank's vigil ripen over the joiners | | | | Not built. It needs a flank that stands still, which a rolling storm does not have |

The doubling costs a probe to each side every 0.4 s, from a joiner that has no grant and is waiting. It proves what the chain proved, so the model check covers it.

Between two fronts there may be no clear gateway to start from, and no calm either. Such a pocket waited 17 s (seed 3416). Now a joiner with an acknowledged neighbor is admitted once its own gap has been quiet
for a hold-down, whatever goes on elsewhere: 6.7 s.

## What is left

In a rolling return each stretch ends at the newest joiner, whose arrival takes 1 to 2 s. So the last joins still take 6 to 7 s.
