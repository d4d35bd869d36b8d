# Openers call a feeder's other members

This won, but is not merged: it takes 113 lines, for which the core has no room under its cap. It is 0d5be9b, and 69d228a has each part behind a switch.

## The problem

A calm feeder takes 422 ms at 60,000, against a floor of 251. The origin hears an opener, and only then calls up to 64 members with a budget of 28 a round. One call in most feeders is lost.
The p99 of 996 ms is that of the few most popular feeders, whose collectors rest between rounds and whose lost hand-overs are retried after 0.7 s.

## The rivals

Each opener is given a share of up to 22 members, calls them as it answers, and says so. They answer the origin. The origin calls, twice, only those that are missing a leg later.
An older gateway ignores the request, and is then treated as before.

| Whole feeders, `calm` at 2,000, one seed | p50; p99, ms | Bytes |
|---|---|---|
| Before | 335; 542 | 7,417 |
| Shared calls (`fanout`) | 264; 434 | 8,535 |
| With openers that the origin's views list (`near`) | 249; 415 | 7,898 |
| With shares of 14 instead | 250; 404 | 8,933 |
| With each opening sent twice instead | 244; 443 | 11,104 |

| With the load of 56,000 on 8,000 gateways | Gain |
|---|---|
| A collector's rounds take over half its budget where all is well (`rounds`), and a crowded range's first hand-over is retried sooner (`handsoon`) | p99 from 1,047 to 1,018 ms with the first, and 942 with both. Sending the hand-over twice gave 937 |
| Eight names for a silent feeder that draws a crowd (`spread`) | With last gasps, damaged p99 from 3.9 to 2.6 s |
| The origin looks up a silent feeder itself (`alone`) | Lost: whole feeders' p99 went from 1.1 to 1.5 s |
| Looking up the rest at the first denial (`dark`); openers at a feeder's ends; looking up the ids under a young tenure at once (`hole`) | Little or nothing |

| At 60,000, seed 1, with all that won | Before | After |
|---|---|---|
| Calm feeder p50; p99 | 422; 996 ms | 334; 748 ms |
| `storm` with last gasps: storm p99; damaged p99 | 0.98; 5.3 s | 0.92; 2.9 s |

With the [marks](crowds.md#marks-for-slow-gateways-better-but-not-merged) too, the damaged median in `mixed-storm` went from 3.4 to 2.9 s over three seeds, and its give-ups did not change beyond the noise. The rest waits for verdicts.

In `storm-front` and `reclosers` at 2,000, damaged p99 was 0.5 s worse over five and three seeds, and 0.2 s better over six seeds of `reclosers` at 1,000. A few dead ids, whose trials take 5 to 7 s at nearly all their keepers, decide that figure with or without this change.
