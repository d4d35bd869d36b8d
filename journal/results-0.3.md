# The last sweeps of 0.3.0, and why targets were missed

All are `fernlab sweep ... --wide`. Times are p99 in seconds, the worst of a row's seeds, and counts are sums. After 902a628 the core had two more changes: 4c07d72, for crowded ranges, and the one to early relays below.

## Causes of the misses

- **Storm and damaged p99.** At 60,000 a dead id takes 3.3 s at p99, and a damaged range needs the slowest of up to 64. The verdict is the limit.
- **Calm and live p99.** Probably the few ids that Zipf traffic makes popular: they are answered through their neighbors, in about 340 ms at the median.
- **Repair at 60,000** took 4.8 to 5.4 s in `storm` up to 0cb0bac, and 8 s to over 20 after it. In the runs that missed their deadline, one gateway held a dead neighbor. It is not traced.
  Taking out the changes to `contact` did not help, nor did taking out the cap on the weather's variance.
- **Joins** beside other joiners wait as long as a new tenure. Founding a fleet waits for the line to be still, which is the likely cause of `restart`'s miss.
- **Slow links at scale.** With a whole fleet of 60,000 on slow links, repair and lookups fill them. Those runs predate the end of [multiplying receipts](range-search.md), and were not repeated.
- **`storm-crowded` and `starved`** do not repair; see [short of CPU](short-of-cpu.md). One `storm-crowded` run just before 902a628 had 2 false denials.
- **Overload.** An origin that asks ten times its budget has 1.46 million requests refused, against 1.1 million on the baseline. Its lookups probably no longer share datagrams.
- **Early relays.** 902a628 kept them to gateways with at most 16 candidates. Six of 500 gateways, each blocked from all but one neighbor at once, then evicted a living neighbor. That cap is gone, and its removal was not measured at 60,000.

`black-start`, `shared-channel` and `rejoin` were started at 60,000 on 0cb0bac, and had not ended after 40 minutes. `fernlab scaling` was not run on this core.

## 902a628 at 60,000, from seed 9101

| Scenario | Gateways | Passed | Storm | Damaged | Live | Gave up | False denials | Living evicted |
|---|---|---|---|---|---|---|---|---|
| `calm` | 60,000 | 1/1 | 0.73 | 1.24 | 0.54 | 0 | 0 | 0 |
| `partition` | 60,000 | 1/1 | 3.81 | 5.77 | 0.53 | 0 | 0 | 0 |
| `partition-interleaved` | 60,000 | 1/2 | 3.89 | 7.14 | 1.50 | 2 | 0 | 0 |
| `slow-survivors` | 60,000 | 0/1 | 2.83 | 10.00 | 0.48 | 755 | 0 | 0 |
| `storm` | 60,000 | 1/3 | 2.70 | 4.78 | 0.57 | 1 | 0 | 0 |
| `storm-scattered` | 60,000 | 1/1 | 2.76 | 4.41 | 0.77 | 0 | 0 | 0 |

## 0cb0bac at 60,000, seed 9101

| Scenario | Gateways | Passed | Storm | Damaged | Live | Gave up | False denials | Living evicted |
|---|---|---|---|---|---|---|---|---|
| `calm` | 60,000 | 1/1 | 0.73 | 1.04 | 0.54 | 0 | 0 | 0 |
| `hot-id` | 60,000 | 1/1 | 0.80 | 1.25 | 0.65 | 0 | 0 | 0 |
| `idle` | 60,000 | 1/1 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 |
| `idle-changes`, watchers | 60,000 | 1/1 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 |
| `links-random` | 60,000 | 0/1 | 10.00 | 0.00 | 10.00 | 251,301 | 0 | 68 |
| `narrow-scan` | 60,000 | 0/1 | 0.56 | 10.00 | 0.47 | 685 | 0 | 0 |
| `one-crash` | 60,000 | 1/1 | 0.52 | 2.87 | 0.43 | 0 | 0 | 0 |
| `partition` | 60,000 | 1/1 | 3.69 | 6.05 | 0.57 | 0 | 0 | 0 |
| `partition-interleaved` | 60,000 | 0/1 | 3.91 | 6.97 | 1.17 | 0 | 9 | 0 |
| `reclosers` | 60,000 | 1/1 | 2.12 | 3.90 | 0.53 | 0 | 0 | 0 |
| `reclosers`, last gasps | 60,000 | 1/1 | 1.06 | 1.77 | 0.43 | 0 | 0 | 0 |
| `restart` | 60,000 | 1/1 | 4.52 | 1.14 | 0.54 | 0 | 0 | 0 |
| `slow-radio` | 60,000 | 0/1 | 10.00 | 10.00 | 10.00 | 258,015 | 55 | 118 |
| `slow-survivors` | 60,000 | 0/1 | 2.85 | 10.00 | 0.48 | 843 | 6 | 1 |
| `storm` | 60,000 | 1/1 | 2.62 | 4.39 | 0.62 | 0 | 0 | 0 |
| `storm`, last gasps | 60,000 | 1/1 | 0.95 | 2.79 | 0.57 | 0 | 0 | 0 |
| `storm-front` | 60,000 | 1/1 | 1.96 | 4.36 | 0.44 | 0 | 0 | 0 |
| `storm-front`, last gasps | 60,000 | 1/1 | 1.10 | 1.97 | 0.44 | 0 | 0 | 0 |
| `storm-scattered` | 60,000 | 1/1 | 2.79 | 4.48 | 1.07 | 0 | 0 | 0 |
| `storm-scattered`, last gasps | 60,000 | 1/1 | 1.08 | 2.61 | 0.63 | 0 | 0 | 0 |
| `storm-weather` | 60,000 | 0/1 | 7.15 | 10.00 | 2.80 | 1,281 | 0 | 0 |
| `weather-scan` | 60,000 | 0/1 | 7.94 | 0.00 | 3.57 | 619 | 0 | 0 |

## 902a628 at 1,000 (from seed 5001), 2,000 (6001) and 8,000 (9101)

`fernlab chaos --vary links,pairs,watchers`, 100,000 runs from seed 82000000: no wrong answer, 3 denials, 2 broken repairs, 1 stale watch and 421 refusals. None was traced.
Of 100 runs at 2,000, 98 ended in time, and two of the three of `partition-interleaved` at 60,000.

| Scenario | Gateways | Passed | Storm | Damaged | Live | Gave up | False denials | Living evicted |
|---|---|---|---|---|---|---|---|---|
| `acceptance` | 1,000 | 10/10 | 4.29 | 3.15 | 3.18 | 0 | 0 | 0 |
| `black-start` | 1,000 | 10/10 | 8.27 | 8.27 | 0.76 | 0 | 0 | 0 |
| `blocked-pairs` | 1,000 | 10/10 | 0.83 | 1.68 | 0.19 | 0 | 0 | 0 |
| `calm` | 1,000 | 10/10 | 0.54 | 1.04 | 0.18 | 0 | 0 | 0 |
| `calm` | 8,000 | 1/1 | 0.55 | 0.74 | 0.35 | 0 | 0 | 0 |
| `crash-loop` | 1,000 | 10/10 | 2.15 | 3.31 | 0.15 | 0 | 0 | 0 |
| `distant-survivor` | 1,000 | 10/10 | 6.74 | 10.00 | 4.38 | 8 | 0 | 0 |
| `faultless` | 1,000 | 10/10 | 0.54 | 0.00 | 0.19 | 0 | 0 | 0 |
| `garbage` | 1,000 | 10/10 | 1.29 | 1.09 | 0.20 | 0 | 0 | 0 |
| `garbage-only` | 1,000 | 10/10 | 4.52 | 1.09 | 3.12 | 0 | 0 | 0 |
| `garbage-overload` | 1,000 | 2/2 | 10.00 | 0.98 | 10.00 | 2,924,288 | 0 | 0 |
| `hot-dead-id` | 1,000 | 10/10 | 3.12 | 3.59 | 0.80 | 0 | 0 | 0 |
| `hot-dead-id` | 8,000 | 1/1 | 2.72 | 2.65 | 0.71 | 0 | 0 | 0 |
| `hot-feeder` | 1,000 | 10/10 | 1.12 | 1.25 | 0.29 | 0 | 0 | 0 |
| `hot-id` | 1,000 | 10/10 | 1.04 | 1.23 | 1.04 | 0 | 0 | 0 |
| `hot-id` | 8,000 | 1/1 | 0.79 | 1.02 | 0.81 | 0 | 0 | 0 |
| `hub-pointers` | 1,000 | 10/10 | 0.67 | 0.94 | 0.18 | 0 | 0 | 0 |
| `idle` | 1,000 | 10/10 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 |
| `idle` | 8,000 | 1/1 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 |
| `idle-changes` | 1,000 | 10/10 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 |
| `idle-changes`, watchers | 8,000 | 1/1 | 0.00 | 0.00 | 0.00 | 0 | 0 | 0 |
| `links-random` | 1,000 | 8/10 | 6.51 | 10.00 | 5.20 | 21 | 0 | 0 |
| `loops` | 1,000 | 10/10 | 0.54 | 1.04 | 0.18 | 0 | 0 | 0 |
| `loops-overload` | 1,000 | 2/2 | 10.00 | 1.07 | 10.00 | 2,919,952 | 0 | 0 |
| `lossy` | 1,000 | 10/10 | 5.05 | 1.04 | 2.61 | 0 | 0 | 0 |
| `mixed` | 1,000 | 10/10 | 8.04 | 10.00 | 0.71 | 41 | 0 | 0 |
| `mixed-links` | 1,000 | 10/10 | 4.45 | 8.58 | 1.29 | 0 | 0 | 0 |
| `narrow-scan` | 1,000 | 0/10 | 10.00 | 10.00 | 10.00 | 1,728 | 0 | 0 |
| `one-crash` | 1,000 | 10/10 | 2.54 | 3.01 | 0.15 | 0 | 0 | 0 |
| `overload` | 1,000 | 10/10 | 0.86 | 1.15 | 0.44 | 0 | 0 | 0 |
| `partition` | 1,000 | 10/10 | 3.87 | 6.68 | 0.19 | 0 | 0 | 0 |
| `partition` | 8,000 | 1/1 | 3.47 | 7.18 | 0.36 | 0 | 0 | 0 |
| `partition-interleaved` | 1,000 | 10/10 | 2.97 | 5.90 | 0.52 | 0 | 0 | 0 |
| `partition-interleaved` | 8,000 | 1/1 | 3.29 | 5.00 | 0.74 | 0 | 0 | 0 |
| `radio-feeders` | 1,000 | 10/10 | 2.40 | 0.00 | 1.74 | 0 | 0 | 0 |
| `ramp` | 1,000 | 10/10 | 0.83 | 1.23 | 0.44 | 0 | 0 | 0 |
| `reclosers` | 1,000 | 10/10 | 2.72 | 3.59 | 0.19 | 0 | 0 | 0 |
| `reclosers`, watchers | 8,000 | 2/2 | 2.35 | 4.70 | 0.69 | 2 | 0 | 0 |
| `reclosers` | 8,000 | 1/1 | 2.26 | 3.64 | 0.37 | 0 | 0 | 0 |
| `rejoin` | 1,000 | 10/10 | 0.52 | 1.13 | 0.19 | 0 | 0 | 0 |
| `rejoin` | 8,000 | 1/1 | 0.63 | 5.24 | 0.42 | 0 | 0 | 0 |
| `rejoin-at-once` | 1,000 | 10/10 | 0.53 | 0.88 | 0.20 | 0 | 0 | 0 |
| `rejoin-at-once` | 8,000 | 1/1 | 0.68 | 0.64 | 0.44 | 0 | 0 | 0 |
| `restart` | 1,000 | 10/10 | 0.69 | 1.09 | 0.23 | 0 | 0 | 0 |
| `restart` | 8,000 | 1/1 | 1.07 | 0.00 | 0.37 | 0 | 0 | 0 |
| `rollout` | 1,000 | 10/10 | 0.58 | 1.33 | 0.18 | 0 | 0 | 0 |
| `shared-channel` | 1,000 | 0/10 | 10.00 | 10.00 | 10.00 | 58,085 | 0 | 41 |
| `slow-radio` | 1,000 | 10/10 | 8.77 | 10.00 | 2.96 | 37 | 0 | 0 |
| `slow-radio-sized` | 1,000 | 10/10 | 6.19 | 8.77 | 2.47 | 1 | 0 | 0 |
| `slow-survivors` | 1,000 | 4/10 | 9.90 | 10.00 | 4.56 | 126 | 0 | 0 |
| `small-budget` | 1,000 | 8/10 | 10.00 | 0.82 | 10.00 | 11 | 0 | 0 |
| `small-mtu` | 1,000 | 10/10 | 2.79 | 4.26 | 0.33 | 0 | 0 | 0 |
| `start-clumps` | 1,000 | 10/10 | 0.51 | 0.00 | 0.27 | 0 | 0 | 0 |
| `start-double-ring` | 1,000 | 10/10 | 0.50 | 0.00 | 0.27 | 0 | 0 | 0 |
| `start-in-star` | 1,000 | 10/10 | 1.62 | 0.00 | 0.28 | 0 | 0 | 0 |
| `start-line` | 1,000 | 10/10 | 0.54 | 0.00 | 0.28 | 0 | 0 | 0 |
| `start-misnamed` | 1,000 | 10/10 | 0.51 | 0.00 | 0.28 | 0 | 0 | 0 |
| `start-out-star` | 1,000 | 10/10 | 3.25 | 0.00 | 0.25 | 0 | 0 | 0 |
| `start-sorted-line` | 1,000 | 10/10 | 0.50 | 0.00 | 0.27 | 0 | 0 | 0 |
| `start-tree` | 1,000 | 10/10 | 0.51 | 0.00 | 0.24 | 0 | 0 | 0 |
| `start-two-overlays` | 1,000 | 10/10 | 0.51 | 0.00 | 0.25 | 0 | 0 | 0 |
| `start-zigzag` | 1,000 | 10/10 | 0.50 | 0.00 | 0.25 | 0 | 0 | 0 |
| `starved` | 1,000 | 0/3 | 10.00 | 10.00 | 10.00 | 16,835 | 0 | 0 |
| `storm` | 1,000 | 10/10 | 2.60 | 3.76 | 0.21 | 0 | 0 | 0 |
| `storm` | 8,000 | 1/1 | 2.54 | 4.02 | 0.45 | 0 | 0 | 0 |
| `storm-crowded` | 1,000 | 0/2 | 10.00 | 10.00 | 10.00 | 96,963 | 0 | 11 |
| `storm-front` | 1,000 | 10/10 | 2.53 | 3.55 | 0.18 | 0 | 0 | 0 |
| `storm-front`, watchers | 8,000 | 2/2 | 2.12 | 6.13 | 0.31 | 0 | 0 | 0 |
| `storm-front` | 8,000 | 1/1 | 2.09 | 3.86 | 0.38 | 1 | 0 | 0 |
| `storm-random` | 1,000 | 6/10 | 10.00 | 10.00 | 10.00 | 19,417 | 0 | 0 |
| `storm-random` | 2,000 | 67/98 | 10.00 | 10.00 | 10.00 | 114,574 | 0 | 3 |
| `storm-scattered` | 1,000 | 10/10 | 2.59 | 3.18 | 0.24 | 0 | 0 | 0 |
| `storm-scattered` | 8,000 | 1/1 | 2.64 | 3.53 | 0.43 | 0 | 0 | 0 |
| `storm-survivors` | 1,000 | 10/10 | 2.63 | 4.09 | 0.37 | 0 | 0 | 0 |
| `storm-weather` | 1,000 | 10/10 | 8.49 | 10.00 | 1.86 | 114 | 0 | 0 |
| `trial` | 1,000 | 10/10 | 3.63 | 6.54 | 0.19 | 0 | 0 | 0 |
| `trial-outside` | 1,000 | 10/10 | 2.51 | 4.12 | 0.19 | 0 | 0 | 0 |
| `unreachable-neighbors` | 1,000 | 10/10 | 0.52 | 0.00 | 0.19 | 0 | 0 | 0 |
| `weather-scan` | 1,000 | 10/10 | 5.44 | 0.00 | 1.93 | 0 | 0 | 0 |
| `weather-scan` | 8,000 | 0/1 | 5.71 | 0.00 | 2.68 | 2 | 0 | 0 |
| `wide-ranges` | 1,000 | 10/10 | 0.55 | 1.04 | 0.19 | 0 | 0 | 0 |

## The baseline with a client of 3 s attempts, from seed 5001

| Scenario | Gateways | Passed | Storm | Damaged | Live | Gave up | False denials | Living evicted |
|---|---|---|---|---|---|---|---|---|
| `links-random` | 1,000 | 5/10 | 10.00 | 10.00 | 10.00 | 2,998 | 0 | 0 |
| `narrow-scan` | 1,000 | 0/10 | 10.00 | 10.00 | 10.00 | 17,712 | 0 | 0 |
| `shared-channel` | 1,000 | 0/10 | 10.00 | 10.00 | 10.00 | 142,095 | 0 | 814 |
| `slow-radio` | 1,000 | 7/10 | 9.31 | 10.00 | 4.80 | 120 | 0 | 0 |
| `slow-survivors` | 1,000 | 0/10 | 10.00 | 10.00 | 10.00 | 4,523 | 0 | 0 |
| `storm-weather` | 1,000 | 1/10 | 10.00 | 10.00 | 2.13 | 2,786 | 0 | 0 |
| `weather-scan` | 1,000 | 0/10 | 10.00 | 0.00 | 10.00 | 67,703 | 0 | 0 |
