# Three things that grew too fast with the fleet

A review ran 0.6.1 at up to 60,000 simulated gateways, and left a rough patch for each. The figures here are single simulated runs with seed 1, on up to 16,000 gateways. Those marked * are the review's. [The last section](#at-60000) has the runs at full size.

## Confirmations crowded out repair

Each change of view asked for an echo, and the echo carried a change that asked for another. Echoes go first, so in a large cold start they took two fifths of the budget.

| Option | A line of 4,000: seconds; datagrams each | `garbage-only` at 2,000, s |
|---|---|---|
| As before | 4.0; 695 | 7.35 |
| Put the echo off only before the first join, with no roster | 2.9; 520 | Not affected |
| **Put it off in any large table with over eight candidates, but not among suspects. Chosen** | 2.8; 517 | 6.38 |
| Among suspects too | Not run | 6.24 |

The review's patch asked for no echo at all. If the last change were then lost, nothing might show that until the next sweep, minutes later. So the neighbor is probed within a second, and that probe's digest confirms every change before it.
The last option lost, since a denial rests on the time that repair takes among the dead.

A line is now exact after 2.5 s at 1,000, 2.8 s at 4,000 and 3.6 s at 16,000, where it took 2.7*, 4.0 and 6.9*. That is 1.4 times as long for 16 times as many, and log² n grows 2.0 times.
After the garbage, the last temporary pointer went after 11.3 s, against 10.7, and the storm p99 was 5.7 s, against 5.2. Repair there is not much quicker, and we did not trace what holds it.

## Returners all knocked on the seeds at once

That offered each seed 354%* of its link, when 12,000 of 60,000 returned. A gateway that remembers a fleet of over 1,024 now tries its peers for 1.5 s first. If it is then inside, and two of its neighbors have joined with it, it knocks at a time of its own within 20 s.

The review's patch spread the knocks of all over a minute. But a seed may be the only way to another fleet, which must be found within 30 s. So a gateway that returns alone, or has met no member, waits only the 1.5 s.
By arithmetic, 12,000 knocks of about 175 bytes in 20 s are 84% of 1 Mbit/s. At 60,000 it measured 79%, which misses the aim of 70%.

Not built: to save which seeds have answered, and spare those altogether. It needs no spread, but gains nothing where a seed has never answered, as after a mass join.

## A center listed one page at a time

Only a page's answer said where the next began, so a watch took in 200 gateways a second whatever its budget. Pages are now cut by the roster, as many as one round's budget has first questions for. A center also calls a page's members itself, since its neighbors' budgets are far smaller.

| Fleet | Budget | Synced after, s: before | After |
|---|---|---|---|
| 2,000 | 320 | Not run | 3.5 |
| 2,000 | 1,024 | Not run | 1.3 |
| 2,000 | 4,096 | 9.7 | 0.6 |
| 16,000 | 4,096 | 82* | 2.7 |

A budget of under 224 has no room for a page ahead, and lists as before. The simulator charges nothing for the processor.

## At 60,000

These are single simulated runs, with attempts of 3 s. The simulator charges nothing for the processor.

| | 0.6.1* | Now | Must | Build and seed |
|---|---|---|---|---|
| `storm`: storm p99, s | 5.26 | 2.58 | 2.7 | 9b88a87e, 9101. It kept every promise, and no request gave up |
| Damaged p99, s | 7.50 | **5.31** | 5 | The same run |
| A death; a return, kB | 141; 213 | 110; 122 | 115; 190 | The same run |
| Offered to a seed, share of its link | 354% | **79%** | 70% | The same run |
| `rejoin`: storm p99, s | 0.75 | 0.74 | | 54959e1c, 7203. It kept every promise, and no request gave up |
| A line is exact, s, beside 1,000 | 11.4; 2.7 | 4.6; 2.2 | 2.5 times | b156539a, 7201 |
| The same | | 4.3; 2.5 | | 54959e1c, 1 |
| A center's watch is synced, s | About 310 | 8.4 | 10 | b156539a, 7202. It had looked all up before |
| A center lists all, page after page, s | 10 to 15 | **6.0** | 4 | The same run |

    fernlab generate storm --gateways 60000 --seed 9101 --out s
    fernlab run s --out r --sim --seed 9101 --attempt 3s --roofline
    fernlab scaling start-line --gateways 1000,60000 --seed 7201
    go test ./internal/lab/measure/cost -run xxx -bench Simulated -benchtime 1x -gateways 60000 -fleet-seed 7202

### What is left

- **The slowest damaged feeders** spend 0.7 s before anybody tries their last dead member, 0.5 s for the origin's budget, and 0.4 s on a lost query. The trial itself takes 2.4 s.
- **Half of what a seed is offered** is the sample of eight ids with which each knock names its fleet. Four would give about 66%, but change how a merge is told from a return, so that was not tried. Saving which seeds have answered would spare them at any size, which no spread can at 100,000.
- **A listing** asked for one page after another. [It no longer does](center-speed.md#listing-and-watching).

## One setting for a center

The manual's example budget of 320 carried 3,000 lookups a second*. `--center` sets 4,096 and the whole fleet's picture, and either can still be given. The review measured 20,000 a second with that budget on two cores, among 3,000 real gateways with certificates. We have not repeated that on this build.
