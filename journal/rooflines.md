# Rooflines: floors, and where the excess goes

A p99 of 10 s says that something is slow. It says neither how quick the links would let it be, nor which wait to shorten. `--roofline` gives both.
The runs below are of the core at 0f96300, which on `mixed-storm` seed 1 gives the same headline as 0.3.0. They are simulated, and the floors are estimates.

## The floor of a wait

Each request gets a floor of its own. It is played once more on paper, from its origin and at its time, on the links and in the weather that the scenario has then.
A *leg* is one datagram across two links: both delays, a drawn jitter and the time on the air. Queues are empty. A quantile of the waits is set beside the same quantile of those floors.

| Request | With every address known | Through SKIP+ |
|---|---|---|
| Live id | Two legs | The same if a neighbor's view lists it. Otherwise its route, and a leg back |
| Absent id, or one long dead | Two legs, to a typical gateway | The route to one of its neighbors, a hop shorter, and a leg back |
| Dead id | 1.5 s of fade from its death, then a call to its slowest neighbor, that one's try and echo, and its word. No fade beyond a round trip of 1 s | The same, after the route, and with one more leg |
| One that said goodbye | A leg | Two legs |
| Feeder | The origin calls each member, within its budget and rate | The route to the feeder, where two gateways call the rest, who answer the origin |
| Damaged feeder | The later of that and each dead member's floor | The same |
| Join | A round trip to a seed, and one to its slowest neighbor | The route from the seed, and two round trips to that neighbor |

A route has 1.7 hops among 1,000 gateways and 2.45 among 60,000, and its relays have the fleet's median link. A query goes in two copies and a feeder's call in one, with a retry as soon as it is overdue.
A way that loses over 5% gets enough copies for all to fail once in 400 times. A joiner also waits for any neighbor whose verdict is pending.

These floors were checked against earlier estimates, for field links at 60,000. The dead are asked for at the moment of death. Times are in seconds, with the floor for known addresses in brackets.

| | Estimate | Now | Why they differ |
|---|---|---|---|
| Lookup p50 | 0.14 (0.09) | 0.14 (0.09) | |
| Lookup p99 | 0.33 (0.23) | 0.19 (0.10) | The estimate allowed for the extra legs of a popular id. This floor does not, so it is too low for those |
| Feeder p50; p99 | 0.26; 0.42 (0.21; 0.41) | 0.25; 0.39 (0.20; 0.30) | The first 32 calls leave at once, not the first 28 |
| Dead id p99 | 1.85 (1.68) | 1.78 (1.64) | Three legs follow the fade, not four: the witness is asked during it. That was wrong, since the fade may be the witness's, and the floor now has four |
| Damaged p99 | 2.05 (1.9) | 1.88 (1.74) | The same, and the living are called during the fade |
| Join in a storm's return, p99 | 2.0 (0.2) | 0.44 (0.28) | The estimate waited out a fade. A neighbor that has been dead for 20 s is not in one, but a joiner would have to be told so |
| A denial in `mixed-storm` at 2,000 | 3.5 to 5 | p50 2.9, p99 4.1 (2.8, 3.7) | The estimate was for satellite feeders only |

Few requests come at the moment of a death. So the floor of a run's p99 is lower still: 2.0 to 2.3 s for dead ids in `mixed-storm`, and 3.0 to 3.3 s for damaged feeders.

The floors ignore blocks, and the link rate's limit on a crowd. A real route may pick relays quicker than the median, and so beat its floor where most links are slow:
in `links-random` at 40, absent ids took 370 ms against 585.

Two first guesses were wrong, and showed it by lying above the measured wait. One sent every query a mean number of hops, though half of them ask about a gateway nearby. The other had only two copies in any weather.

## The floor of the bytes

A query or an answer is 100 bytes with its headers, any other datagram 85, and an entry of a view 7. d is a gateway's number of neighbors.
The mean degree hardly changes with one gateway, so a death adds d/2 edges, and a join adds d and ends d/2. An edge takes three datagrams and both views.

| For | Datagrams | At 1,000: datagrams; bytes | Estimate |
|---|---|---|---|
| A lookup | Its hops, and the answer | 2.7; 270 | The same |
| A feeder | That, and two for each further member that runs | 60; 5,100 | 59; 5,100 |
| A death | Nine tries, the verdict to d, a change of view from each, and d/2 edges | 108; 14,900 | 182; 15,000 |
| A join | A route, d edges, a change of view from each, and word to both ends of d/2 edges. A new id adds 8 bytes for each roster | 144; 23,700 | 203; 21,000 |
| Upkeep | One probe or echo a second | 1; 60 | |

One change of view from each neighbor assumes that a storm's changes go in batches. A lone death would cost d from each.

A probe does not say what it is for. So as much repair as the quietest 10 s had counts as upkeep, and the rest goes to the deaths and joins of the last 15 s.
That charges them for doubts that weather or a crowd has raised, and it is noisy where there are only a few. The row for the whole run is exact.

## How the steps are found

The simulator decodes each datagram as it is sent, and the core says which search serves which request, and what a keeper or a joiner waits for.
A request's path is followed back from the report that ended it, through any keeper or collector. One that was never answered follows its hand-over, or else the id that has been asked about longest.
All time before the first verdict on that id goes to the trial, since nothing could have ended the wait sooner. A query counts as asked once it has left its origin, so `waiting to ask` includes the origin's own queue.

Datagrams alone would have needed no change to the core, but they show neither of those things. Marks all through the detector would have broken with each change to it, so a trial's steps come from datagrams.

In `storm` at 1,000 the tap adds 13 to 24% of CPU time and 3% of memory. `storm` at 60,000 ran with it in 30 CPU-minutes and 12 GB.

## The scenarios

The four scenarios with uneven links and demand vary by seed what four fixed ones first showed. Both sets ran on 0.3.0, at 2,000 gateways, on seeds 1 to 3.

| | Fixed: storm p99, s | Gave up | Generated: storm p99, s | Gave up |
|---|---|---|---|---|
| `mixed-storm` | 6.5, 6.1, 5.0 | 25, 25, 7 | 6.0, 6.7, 6.6 | 40, 10, 20 |
| `popular-on-narrow` | 10 | 13,546, 24,714, 23,403 | 10 | 40,079, 40,537, 23,027 |
| `popular-in-weather` | 5.4, 9.9, 6.2 | 0, 272, 1 | 9.8, 8.7, 9.5 | 268, 67, 149 |
| `control-centers` | 2.3, 2.2, 2.2 | 0 | 2.4, 2.4, 2.2 | 0 |

The first `mixed-storm` gave up on only 3, 13 and 3, so it got a wider front, more scans and more radios. `control-centers` hurts only in a far larger fleet, where the two were not compared.

## Where `mixed-storm` waits

`fernlab sweep mixed-storm --gateways 2000 --seed 1 --seeds 3 --roofline` gave up on 40, 66 and 50 requests, 88 of them damaged feeders. These are means over the seeds, in ms.

| Step | Dead id, p99 | Damaged, p50 | Damaged, gave up |
|---|---|---|---|
| Unnoticed, and the first misses | 510 | | 170 |
| The rest of the fade | 220 | | 370 |
| **Closing tries and helpers** | **2,130** | 10 | **2,870** |
| The keeper's own trial, after another's verdict | 450 | 10 | 1,140 |
| **A view still lists it** | **1,190** | 50 | **2,140** |
| The veto after the last view | 640 | 10 | 170 |
| A last call to a lost peer | 190 | 300 | 70 |
| The collector's own queries and timers | | **1,370** | 630 |
| Opening, and handing over | 70 | 400 | 880 |
| The origin has not joined | 640 | 10 | 110 |
| No room in the origin's budget | | | 380 |
| Ways, retries and all else | 800 | 350 | 1,070 |
| In all | 6,840 | 2,510 | 10,000 |
| Floor | 2,130 | 520 | |

A join's p50 is 6.3 s against a floor of 1.8: 2.2 s until all in range hold it, and 3.7 s of tenure's timer. Its p99 is 17.5 s against 4.0: 11.5 s and 5.2 s.
A live id's p99 is 1.8 s against 1.3, and 0.7 s of it is spent at a keeper that calls for it.

### The feeders that are never answered

Of the 88, 65 spent most of their wait on a dead member, and 21 gateways account for all of those. A scratch build also printed the terms of each verdict.

- **31 waited for the first verdict.** Of 870 first verdicts, 108 took over 5 s, and 82 of those came just as `helpersTake` ran out. That wait begins only at the first call to others, which follows the first misses.
  For a satellite gateway the two take 2.1 and 3.1 s at the median, one after the other. Nor need the subject be slow: one on fiber took 5.4 s, since it had stated a witness of 1.75 s, which counts two and a half times.
- **34 waited after it,** for a keeper's own trial, or for a view that still listed the dead. Other witnesses' trials of the same ids ran for up to 21 s.
- **23 lost their time elsewhere.** The origin was on a radio or a satellite in 18. Such a search may spend seconds before it hears a member or hands over.

## Where the bytes go

These are for seed 1. The ratio to the floor is in brackets.

| Bytes for | `storm`, 1,000 | `popular-on-narrow`, 2,000 | `narrow-scan`, 2,000 | `shared-channel`, 1,000 |
|---|---|---|---|---|
| A lookup | 758 (2.8) | 2,521 (8.9) | 1,289 (4.6) | 1,078 (4.0) |
| A range | 7,992 (1.6) | 10,677 (1.5) | 12,583 (1.9) | 13,278 (3.0) |
| A death | 99,000 (6.7) | | 809,000 (49) | 186,000 (14) |
| A join | 100,000 (4.2) | | | 206,000 (9.6) |
| The whole run | 69 MB (3.0) | 484 MB (4.8) | 260 MB (3.1) | 183 MB (4.8) |
| Links over 100% | 0 | 23 | 67 | 16 |
| The busiest, over 5 s | 15% out | 2,343% in | 250% in | 210% out |

- In `storm`, a lookup's second copy about doubles it, and receipts are 18%. A death is 18% `suspect`, 16% changes of view, and 26% first probes and echoes. A join is 36% changes of view.
- In `popular-on-narrow`, the popular gateway is offered 1,874% in repeated calls alone. Its neighbors on the same radios are offered up to 591%, half of it queries in doubt. Those are 43% of a lookup's bytes.
- In `narrow-scan`, the crowd breeds doubt: probes and echoes are nearly half of what is charged to a death. The worst link is filled by calls, and the next by calls, relays and tries for others.
- In `shared-channel`, the two worst channels are those of joiners, which send `refer` and challenges. Radios in `mixed-storm` do the same, at 203 to 320%.
- In `storm` at 60,000, a lookup takes 1,141 bytes (3.3), a death 146,000 (4.8) and a join 230,000 (4.4). The two busiest links are offered 155% in challenges as the district returns.
