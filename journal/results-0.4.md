# The last runs of release 0.4.0

The final core is 40ca2bb. It differs from 22f9c32 by [three small fixes](few-ways.md#a-link-that-goes-dark-and-a-watch-beside-a-suspect).

## The fault searches

No run returned a wrong gateway. The wide search is `--vary links,pairs,watchers`, with merges, heals and cold starts, on fresh seeds each time.

| Search | Build | Runs | Denials | Other failures | Refusals |
|---|---|---|---|---|---|
| `walls`, from seed 27000000 | 56ad384 | 32,000 | 68 | | |
| | 22f9c32 and 40ca2bb | 32,000 each | 0 | 0 | 0 |
| `lifelines`, from 29500000 | 22f9c32; 40ca2bb | 2,000 each | 12; 13 | 0 | 0 |
| Wide, stopped early | a452330 | 89,594 | 5 | 1 late change of neighbor, 1 stale watch | 358 |
| Wide | 22f9c32 | 100,000 | 6 | 2 not idle | 486 |
| Wide, stopped early | 85a7da8 | 53,228 | 2 | 2 repairs, 1 late answer | 252 |
| Wide | 40ca2bb | 100,002 | 3 | 0 | 469 |

[few-ways](few-ways.md#what-is-left) has the denials of the first two. Those of the last two are not traced: 30002538 and 30063819, and the cold starts 31084875, 31102403 and 31171854.
The first two of those cold starts have blocks as gateways join, and the second has 99% of its CPU stolen.

- **Not idle** (29082672): the overlay is exact, but two gateways still knock at lost peers that were planted as junk. That takes 439 bytes a second, against 400.
- **Stale watch** (28054608): a watcher on a slow link must prove hundreds of roster ids absent while its roster is still being paged. It fails in 23 of 200 replays, and is not mended.
- **Late answer** (30081723): 99% of the CPU is stolen.

## At 60,000, simulated

Times are in seconds. Seed 27101 gives the same figures on 22f9c32 and 40ca2bb, in both scenarios.

| Scenario | Seed | Build | Storm p99 | Damaged p99 | Live p99 | Repair | Given up | Living evicted |
|---|---|---|---|---|---|---|---|---|
| `storm` | 27101 | 56ad384 | 2.60 | 4.79 | | 17.9 | 16 | |
| | | 40ca2bb | 2.49 | 4.89 | 0.60 | 6.2 | 0 | 0 |
| | 27102 | 56ad384 | 2.57 | 4.45 | 0.56 | 9.4 | 0 | 2 |
| | | 22f9c32 | 2.47 | 4.38 | 0.53 | 5.1 | 0 | 0 |
| | 27103 | 56ad384 | 2.70 | 4.21 | 0.50 | 15.8 | 0 | 0 |
| | | 22f9c32 | 2.59 | 4.04 | 0.48 | 5.3 | 0 | 0 |
| | 31 | a452330 | 2.64 | 6.38 | 0.56 | 7.0 | 0 | 0 |
| `partition` | 27101 | 56ad384 | 4.20 | 5.74 | | 21.9 | 12 | |
| | | 40ca2bb | 3.51 | 5.57 | 0.60 | 5.0 | 0 | 0 |
| `storm-scattered` | 27101 | 22f9c32 | 2.69 | 4.52 | 0.81 | 7.0 | 0 | 0 |

Damaged p99 has hardly moved. [shared-calls](shared-calls.md) has a change that would help it, and that the core has no room for.

## Real processes

`fernlab bench` at 1,000, on seeds 27301, 27302 and 27303. Times are in ms. The builds of each pair took turns. Every run kept its promises.

| Build | Storm p99 | Damaged p99 | Live p99 | Range p50 | Repair | Lookups per CPU-second |
|---|---|---|---|---|---|---|
| 56ad384 | 2511, 2440, 2289 | 3280, 2962, 3304 | 188, 186, 190 | 405, 339, 328 | 3934, 3564, 3520 | 12401, 11621, 10991 |
| 22f9c32 | 2316, 2450, 2336 | 3043, 3418, 3314 | 182, 185, 184 | 402, 341, 341 | 3630, 4260, 3820 | 12404, 12043, 13498 |
| f33c28b | | | 2374, 2450, 2401 | 869, 555, 827 | 8972, 8586, 7925 | 13089, 14025, 13731 |
| 22f9c32 | 2308, 2434, 2285 | 2975, 3236, 3373 | 189, 193, 188 | 403, 336, 329 | 3581, 3628, 3687 | 10597, 12985, 12063 |

Against 0.3.0 that is a tie. Against the first version, a join takes 2.8 times as long at the median, and an agent has 29% more memory. The benchmark's mixed storm was not timed.

## The independent check

Models that had written none of the code ran `verify` at 1,000. Neither whole run had a wrong answer or a denial of the living, and both failed.

| Build | Seed | Violations |
|---|---|---|
| 22f9c32 | 27401 | 26: 2 late answers in the cold start; 14 refusals beside slow, blocked and crashed gateways; 9 of watches and 1 refusal on mixed links |
| 40ca2bb | 27701 | 339, all on mixed links: 164 late answers, 140 refusals (136 of one feeder), 22 of watches, and 13 answers still marked `partitioned` |

We ran other tests on the same machine during that phase of the second run, which was a mistake: the check could not judge the timing of 133. That does not explain the rest, which is not traced.
`verify --seed 27701 --only 'mixed links'` repeats it on a quiet machine: no late answer, but 448 refusals, beginning with the same feeder, and 7 faults of watches. 22f9c32 has 492 there, so the last three fixes are not the cause.
Simulated `mixed-storm` at 1,000 gives the same figures on both builds, in six seeds. Mixed links took 45 and 55 s to become exact, and are the first thing to look into.

Seven cold starts on each build, two of them on 16 cores, denied nobody. Some had late answers.

With 200 gateways through a heal and a merge, 0.3.0 alone left out the living 552 times, and a fleet that was half 22f9c32 did so 17 times. Five of those came from origins of the new build.
