# The standing benchmark, before 0.7.0

**The storm on mixed links is worse than on 0.6.1, and one run of three broke P9.** Its joins and absent ids are quicker. The storm on field links has not changed, and a center answers about a tenth more over HTTP.

## Method

Release 0.6.1 (b19cef47) and 153b6e66, called "new" below, took turns on a quiet virtual machine with 32 cores (AMD EPYC) and 128 GiB. Each ran three times, with no warm-up, and no run is left out. Six later commits change the core, among them the telling of holes, and were not timed here.

    make bench GATEWAYS=1000 SEED=690412

The machine ran nothing else, but its host had other tenants, and withheld CPU in four runs. Those include all three of the new build.

| | 1: 0.6.1 | 2: new | 3: 0.6.1 | 4: new | 5: 0.6.1 | 6: new |
|---|---|---|---|---|---|---|
| Time, s | 261 | 278 | 268 | 261 | 258 | 262 |
| CPU time, s | 1,881 | 1,943 | 1,980 | 1,822 | 1,789 | 1,830 |
| Time that the cores waited for their host, s | 7 | 262 | 487 | 65 | 6 | 97 |

## Against the targets

These are medians, with the range.

| | Target | 0.6.1 | New | |
|---|---|---|---|---|
| Storm p99, s | No worse | 2.37 (2.32-2.43) | 2.32 (2.28-2.42) | Met; the ranges overlap |
| Damaged p99, s | 3.0 | 3.18 (3.12-3.19) | 3.25 (3.02-3.34) | **Missed** |
| Damaged p99 in `mixed-storm`, s | 8 | 8.8 (8.8-9.9) | 10 in all three: requests gave up | **Missed, and worse** |
| Join p99 in `mixed-storm`, s | 13 | 14.5 (14.3-14.7) | 12.7 (12.6-12.8) | Met |
| Lookups for a CPU-second | 1.15 times as many | 9,108 (5,345-9,270) | 8,266 (7,675-9,977) | **Missed:** 0.91 times, within the noise |
| HTTP lookups a second on one core | 22,000 | 20,058 (19,465-21,382) | 22,200 (21,409-22,619) | Met by the median, **missed in one run** |

## A district dies, on field links

Every promise held, no request gave up, and no running gateway was denied. A lookup took 1.69 hops on average in each run.

| | 1: 0.6.1 | 2: new | 3: 0.6.1 | 4: new | 5: 0.6.1 | 6: new |
|---|---|---|---|---|---|---|
| Storm p99, ms | 2,369 | 2,284 | 2,432 | 2,417 | 2,317 | 2,321 |
| Live p99, ms | 163 | 168 | 275 | 163 | 163 | 162 |
| Dead ids p99, ms | 2,771 | 2,813 | 2,967 | 2,832 | 2,879 | 2,836 |
| Absent ids p99, ms | 186 | 186 | 369 | 187 | 189 | 193 |
| Whole feeders p99, ms | 631 | 703 | 714 | 616 | 601 | 574 |
| Damaged p99, ms | 3,124 | 3,018 | 3,175 | 3,249 | 3,185 | 3,343 |
| Join p99, ms | 4,863 | 4,799 | 5,179 | 4,466 | 4,828 | 4,416 |
| `storm_p99_ms`, the older measure of lookups | 166 | 186 | 235 | 185 | 183 | 158 |
| Repair, ms | 3,638 | 3,694 | 3,564 | 3,786 | 3,554 | 3,648 |
| Idle bytes a second | 98 | 99 | 108 | 98 | 99 | 98 |
| Lookups for a CPU-second | 9,108 | 9,977 | 5,345 | 7,675 | 9,270 | 8,266 |

## The storm on mixed links

No running gateway was denied. A figure of 10,000 ms means that requests gave up.

| | 1: 0.6.1 | 2: new | 3: 0.6.1 | 4: new | 5: 0.6.1 | 6: new |
|---|---|---|---|---|---|---|
| Storm p99, ms | 6,312 | 8,350 | 6,388 | 8,103 | 5,928 | 8,197 |
| Live p99, ms | 1,505 | 1,519 | 1,514 | 1,452 | 1,511 | 1,461 |
| Dead ids p99, ms | 9,381 | 9,777 | 9,322 | 9,846 | 9,662 | 9,993 |
| Absent ids p99, ms | 8,667 | 1,095 | 8,844 | 1,033 | 8,979 | 3,752 |
| Whole feeders p99, ms | 3,693 | 5,628 | 4,196 | 4,185 | 4,363 | 3,409 |
| Damaged p99, ms | 9,925 | 10,000 | 8,816 | 10,000 | 8,822 | 10,000 |
| A stream has named all survivors, p99, ms | 3,111 | 3,421 | 2,874 | 3,340 | 2,740 | 3,154 |
| Join p99, ms | 14,476 | 12,785 | 14,308 | 12,719 | 14,694 | 12,558 |
| Gave up, of about 54,000 | 3 | 11 | 1 | 5 | 4 | 8 |
| Violations | 0 | 0 | 0 | 0 | 0 | **1** |

In run 6, gateway 171c000801348a16 asked for the feeder 171c000900000000/32 at 20.9 s. It was refused for 10 s, with no recent fault at either end, which breaks P9. The run's record was not kept.

The host is unlikely to explain the slower storm: 0.6.1's p99 was 6.4 s in the run that waited most, and the new build's varied by 3% while its waiting varied fourfold. In [the simulator](scoreboard-0.7.md), too, `mixed-storm` gives up more requests than on 0.6.1.

## A center on one core

    fernlab center --gateways 600 --cores 1 --loads http PROGRAM

This ran on a second machine of the same kind, whose host withheld almost nothing. 0.6.1 lacks the command, so the lab, the clients and the other gateways were the new build's, and only the center's program changed. Each load lasted 5 s. No answer was wrong or refused.

| | 1: 0.6.1 | 2: new | 3: 0.6.1 | 4: new | 5: 0.6.1 | 6: new |
|---|---|---|---|---|---|---|
| Answers a second | 21,382 | 22,619 | 20,058 | 22,200 | 19,465 | 21,409 |
| CPU for each, µs | 46.7 | 44.1 | 49.8 | 44.9 | 51.3 | 46.6 |
| p50, ms | 5.3 | 5.4 | 5.7 | 5.5 | 5.8 | 5.7 |
| p99, ms | 15.7 | 12.8 | 16.6 | 12.8 | 17.1 | 13.6 |
| Memory, MiB | 36 | 37 | 36 | 38 | 37 | 37 |

[On a busy machine](center-speed.md), the same load gave 11,700 to 14,200 a second. Most of the difference from that is the machine, since 0.6.1 carries 20,000 here.

## Earlier figures

These stood in the manual. Each is of three runs of `fernlab bench --gateways 1000 --mixed=false` on 32 cores. The first table is of seed 731905, and shows what 0.6.1's fixes cost.

| | 0.6.0 | `3c1817f4` |
|---|---|---|
| Storm p99, s | 2.50 (2.40-2.53) | 2.49 (2.47-2.53) |
| Live p99, ms | 183 (168-187) | 184 (167-185) |
| Absent ids p99, ms | 475 (411-523) | 378 (378-472) |
| Join p99, s | 5.08 (4.80-5.12) | 5.17 (5.02-5.18) |
| Repair, s | 3.66 (3.40-3.78) | 3.39 (3.36-3.43) |
| Idle bytes a second | 97 (96-98) | 98 (97-98) |
| Lookups for a CPU-second | 8,691 (8,282-9,366) | 7,976 (6,961-8,757) |

The second is of seed 707824, on a host that withheld much CPU.

| | 0.5.0 | `b022a8d8` |
|---|---|---|
| Storm p99, s | 3.74 (3.52-3.77) | 2.51 (2.42-2.53) |
| Dead ids p99, s | 5.4 (5.3-5.5) | 3.0 (2.9-3.1) |
| Damaged p99, s | 4.6 (4.5-4.7) | 3.0 (2.9-3.1) |
| Live p99, ms | 218 (188-769) | 241 (216-258) |
| Join p99, s | 5.2 (5.1-6.6) | 5.0 (5.0-5.2) |
| Repair, s | 7.9 (6.3-7.9) | 3.7 (3.6-3.8) |
| Idle bytes a second | 213 (107-411) | 104 (97-124) |
| Lookups for a CPU-second | 8,630 (7,545-9,997) | 6,689 (5,497-7,491) |
| CPU time, s | 523 (520-544) | 444 (426-481) |

## What is left

- Trace the slower `mixed-storm`, and the refusal of run 6. Neither cause is known.
- Time the released commit, and other seeds.
- Lookups for a CPU-second vary too much over their 5 s to show a change of 15% in three runs.
