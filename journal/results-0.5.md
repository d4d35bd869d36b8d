# What the fixes of release 0.5.0 cost

## The standing benchmark

`make bench SEED=27301` on an otherwise idle 32-core AMD EPYC VM. 0d917d4 (release 0.4.0) and 85d0671 took turns, three runs each, listed in order.
A few fixes to the core came after 85d0671. Times are in seconds.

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

The [longer verdict](arp-costs.md) explains about a second. The rest is more than the simulator showed for that change, and is not traced.
Verdicts near slow or lagging witnesses and tenure near a wall both wait longer now, and are the first to suspect.
The mixed storm keeps P9 only because the checker excuses refusals just after a fault at either end: over 400 a run.

## The fault searches

[Benchmarks](../docs/benchmarks.md#what-passes) has the counts. In the wide search, seeds 71000240 and 71000476 deny a running gateway after a merge by a restart, and 71000756 misses its repair. None of the three is traced further.
