# What the fixes of release 0.5.0 cost

## The standing benchmark

`make bench SEED=27301` on an otherwise idle 32-core AMD EPYC VM. 0d917d4 (release 0.4.0) and 85d0671 took turns, three runs each, listed in order.
A few fixes to the core came after 85d0671: [later runs](#after-the-fix-to-plain-storms) are below. Times are in seconds.

| A district dies among 1,000 | 0d917d4 | 85d0671 |
|---|---|---|
| Storm p99 | 2.34, 2.40, 2.39 | 4.43, 3.90, 3.58 |
| Dead ids, p99 | 2.75, 2.66, 2.88 | 7.43, 8.40, 5.49 |
| Damaged p99 | 3.10, 3.11, 3.07 | 9.45, 6.13, 6.08 |
| Whole feeders, p99 | 0.85, 0.79, 0.77 | 0.84, 0.85, 0.79 |
| Live p99 | 0.188, 0.184, 0.189 | 0.191, 0.187, 0.187 |
| Join p99 | 4.91, 4.87, 5.08 | 5.06, 5.07, 5.08 |
| Repair | 3.53, 3.99, 3.48 | 10.6, 10.6, 16.4 |
| Given up; denied | 0; 0 | 0; 0 |
| Idle bytes a second | 93, 93, 93 | 94, 94, 94 |

| Then `mixed-storm` | 0d917d4 | 85d0671 |
|---|---|---|
| Promises | P9 broken twice, P9 broken once, held | Held in all three |
| Storm p99 | 10, 10, 9.8 | 10, 10, 10 |
| Live p99 | 3.0, 3.6, 3.1 | 3.2, 2.8, 3.1 |
| Given up | 90, 90, 83 | 403, 457, 454 |
| Denied | 0 | 0 |
| Join p99 | 22.5, 21.4, 25.4 | 24.7, 27.2, 23.8 |
| The host's CPU time, both parts | 1,690, 1,678, 1,665 | 1,905, 1,936, 1,781 |

The host held the first two runs of 85d0671 up for 226 and 134 s of CPU time, against 18 to 71 s for the others. The third had the least, and shows the same cost.

One later run at f8b7090, on the development machine with nothing beside it, was worse: storm p99 8.4 s, dead ids 9.9 s, damaged p99 10 s with 4 ranges given up, and repair 10.8 s. Its mixed storm gave up 442. Nobody was denied. 0d917d4 did not take turns with it.

The [longer verdict](arp-costs.md) explains about a second. The waits of up to 10 s were traced to [stale word of lossy and narrow links](bugs/n-plain-storm-holds-answers.md), which is fixed.
In these runs the mixed storm kept P9 only because the checker excuses refusals just after a fault at either end: over 400 a run.

## After the fix to plain storms

`fernlab bench --gateways 1000 --seed 27301` on an otherwise idle 32-core AMD EPYC VM. 0d917d4 and 30eb136 took turns, three runs each, listed in order. More fixes came after 30eb136: [later runs](#after-the-later-fixes) are below. Times are in seconds.

| A district dies among 1,000 | 0d917d4 | 30eb136 |
|---|---|---|
| Storm p99 | 2.47, 2.43, 2.37 | 3.56, 3.60, 3.57 |
| Dead ids, p99 | 2.83, 2.93, 2.69 | 5.25, 5.26, 5.28 |
| Damaged p99 | 4.67, 3.33, 3.17 | 4.50, 4.38, 4.50 |
| Whole feeders, p99 | 0.92, 0.77, 0.79 | 0.77, 0.82, 0.80 |
| Live p99 | 0.190, 0.187, 0.185 | 0.189, 0.190, 0.188 |
| Join p99 | 5.12, 4.96, 4.86 | 4.97, 5.27, 5.01 |
| Repair | 4.78, 3.60, 3.56 | 7.29, 7.48, 5.45 |
| Given up; denied | 0; 0 | 0; 0 |
| Idle bytes a second | 93, 93, 98 | 92, 92, 91 |
| Lookups per CPU-second | 12,996, 11,337, 12,304 | 10,495, 11,944, 11,169 |

| Then `mixed-storm` | 0d917d4 | 30eb136 |
|---|---|---|
| Promises | P9 broken twice, P9 broken three times, held | P9 broken once in each |
| Storm p99 | 10, 9.5, 10 | 10, 10, 10 |
| Live p99 | 3.2, 3.1, 3.4 | 3.1, 3.2, 3.1 |
| Given up | 108, 80, 76 | 309, 575, 355 |
| Denied | 0 | 0 |
| Join p99 | 22.8, 23.0, 22.4 | 24.0, 21.6, 22.6 |
| The host's CPU time, both parts | 1,661, 1,619, 1,587 | 2,030, 1,999, 1,936 |

The host held the runs of 30eb136 up for 51, 46 and 53 s of CPU time, and those of 0d917d4 for 30, 13 and 24 s.

At the median, storm p99 is 1.1 s longer than in 0.4.0, dead ids 2.4 s and the repair 3.7 s. Damaged p99 is 1.2 s longer, but inside the range of 0.4.0. The host's CPU time is 23% higher.
All three runs were slower than the single run that followed the fix, with its damaged p99 of 4.2 s and repair of 4.5 s. They do not show why dead ids and the repair lose more than the longer verdict's second.
Each mixed storm of 30eb136 refused one request for 10 s with no recent fault at either end, which breaks P9. The checker excused 306, 570 and 361 more refusals.

## After the later fixes

`fernlab bench --gateways 1000 --seed 27301 --out out/bench` on an otherwise idle 32-core AMD EPYC VM. 0d917d4 and 4e0f5294 took turns, three runs each, listed in order. A few more fixes came after 4e0f5294. Times are in seconds.

| A district dies among 1,000 | 0d917d4 | 4e0f5294 |
|---|---|---|
| Storm p99 | 2.44, 2.37, 2.32 | 3.54, 3.61, 3.55 |
| Dead ids, p99 | 2.80, 2.78, 2.70 | 5.26, 5.38, 5.34 |
| Damaged p99 | 3.17, 3.23, 3.17 | 4.69, 4.48, 4.41 |
| Whole feeders, p99 | 0.83, 0.81, 0.77 | 0.81, 0.82, 0.80 |
| Live p99 | 0.187, 0.189, 0.188 | 0.189, 0.191, 0.189 |
| Join p99 | 4.76, 4.84, 4.96 | 5.01, 5.10, 5.01 |
| Repair | 3.69, 3.60, 3.48 | 7.27, 7.47, 4.71 |
| Given up; denied | 0; 0 | 0; 0 |
| Idle bytes a second | 94, 94, 94 | 132, 95, 95 |
| Lookups per CPU-second | 10,514, 10,291, 12,501 | 8,951, 10,315, 11,391 |

| Then `mixed-storm` | 0d917d4 | 4e0f5294 |
|---|---|---|
| Promises | P9 broken once, P9 broken once, held | Held, held, P9 broken once |
| Storm p99 | 9.3, 9.5, 9.8 | 10, 10, 10 |
| Live p99 | 3.3, 3.0, 3.0 | 3.5, 3.9, 4.2 |
| Given up | 73, 90, 77 | 425, 560, 409 |
| Denied | 0 | 0 |
| Join p99 | 21.9, 24.4, 23.3 | 23.5, 24.6, 24.0 |
| The host's CPU time, both parts | 1,744, 1,687, 1,718 | 2,153, 2,187, 2,254 |

The host held the runs of 4e0f5294 up for 288, 26 and 98 s of CPU time, and those of 0d917d4 for 49, 45 and 27 s. The run that was held up most also had the 132 idle bytes, which are not traced.

At the median, storm p99 is 1.2 s longer than in 0.4.0, dead ids 2.6 s, damaged p99 1.3 s and the repair 3.7 s. The host's CPU time is 27% higher.
The mixed storm gives up 5.5 times as many requests as in 0.4.0. Its live p99 of 3.9 s is above every run of 0.4.0 and of 30eb136.
The third mixed storm of 4e0f5294 refused one range for 10 s with no excuse, which breaks P9. The checker excused 431, 563 and 414 refusals, against 76, 90 and 85 in 0.4.0.

## The fault searches

That release's `docs/benchmarks.md` has the counts. In the wide search, seeds 71000240 and 71000476 deny a running gateway after a merge by a restart, and 71000756 misses its repair. None of the three is traced further.

## The outage record, the clients and the upgrade

All ran on two cores, several at a time.

| Check | Code | Result |
|---|---|---|
| The 16 scripts of the record's bugs, with and without their triggers | 301af24a | All 32 exit 0 |
| The record's three random plays, 3,000 seeds from 14700000 | d54699f0, whose ledger is the same | None fails |
| The same from 12700000 and 13700000 | Earlier | One seed each, of [a lost retirement](bugs/n-retirements-ordered-by-the-clock.md) and [a false gap](bugs/n-standstill-in-an-ended-watch.md). Both are fixed |
| 100 clean stops and 100 kills of a real agent, amid retiring and undoing | 301af24a | None of 2,291 confirmed changes is lost |
| That record under 0.4.0 and back, and under 0.3.0 and back | 301af24a | Retirements, first sightings and the last gap are the same, with no notice of a loss |
| What f33c28b, 68a61b5, 8ef3dc8 and 56ad384 stored | After 301af24a | Opens whole |
| `make old-manual`, for 0.3.0 and 0.4.0 | After 301af24a | 34 commands in each pass, and no line differs |
| The 34 scripts of the clients' and tools' bugs, packages and upgrades included, with and without their triggers | 97ae47c8, then b63e4edf | 66 of 68 exit 0. Two could not take their steps, because of [a stricter guard](bugs/n-switch-passes-a-purged-gateway.md). They exit 0 since that was undone |

In an earlier run of the rollback, 0.4.0 joined a stretch of under a second to the gaps around it. The later runs waited 6 s first.

## Slow links at 1,000

`fernlab sweep` on 5fbade75, seeds 39101 and 39102, with attempts of 3 s. That is two seeds and one kind of client, for want of cores. Nobody was denied.

| Scenario | Gave up | Violations of P4; of P9 | Slowest repair, s |
|---|---|---|---|
| `mixed-storm` | 285, 295 | 0; 0 | 4.6 |
| `links-random` | 23, 0 | 0; 0 | 2.0 |
| `popular-on-narrow` | 0, 0 | 0; 0 | 0 |
| `slow-radio` | 280, 282 | 13; 81 | 21 |
| `shared-channel`, which evicted 5 of the living | 4,141, 7,027 | 177; 2,975 | Not within 40 |
| `storm-random` | 18, 764 | 0; 13 | 3.7 |
| `starved` | 556, 1,506 | 0; 0 | 31 |

`slow-radio` then kept every promise on both seeds, and gave up 66 with the fixes to [trains](bugs/n-short-train-passes-for-a-fast-link.md) and [collectors](bugs/n-collector-rests-past-an-attempt.md), and 132 with the first alone.
On efee9bc4, `fernlab chaos --mode clean --shapes faults --vary links` from seed 0 had refusals in 8 of 454 runs, and no other failure.
