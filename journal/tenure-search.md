# Searching tenure and the roster for false denials

The [model](model-check.md) checks the rule. It has no slow links, full lanes or seeds, and every fault below lay in one of those.
They were found by `fernlab chaos --vary links,pairs,watchers` and by `distant-survivor`, and traced in the decoded datagrams.
A seed's luck changes with the core, so most causes have a saved script or a unit test. The introductions' lane and receipts, and the helper that forgets, have neither.

| Search | Runs | Denials | Breakage | Broken repair | Stale watch | Refusals |
|---|---|---|---|---|---|---|
| The old core | 70,939 | 1,000 | 0 | 2 | 3 | 1.8% |
| Tenure as first landed | 13,141 | 4 | 3 | 5 | 0 | 0.65% |
| With all in the next table but the cold start | 19,799 | 3 | 1 | 0 | 2 | 0.48% |
| With all in the next table | 9,807 | 2 | 2 | 1 | 0 | 0.32% |
| The same, and later fixes to routes and ranges (d88e0ef) | 98,125 | 3 | 0 | 3 | 1 | 0.35% |
| With [blocks](#blocks) too (e460a79), on the first of those seeds | 7,667 | 0 | 0 | 0 | 0 | 0.50% |
| Fresh seeds from 81000000 (bd5a72b) | 100,000 | 5 | 0 | 3 | 1 | |

No run had a wrong answer. The two short searches had a denial in 1 run of 6,000, and the two long ones in 1 of 33,000 and 1 of 20,000. Three of those thirteen were the checker's mistake.
So the searches do not show that the changes for blocks made denials rarer; only the replays do.
We replayed eight of e460a79's new refusals 12 times each: 32 of 96 failed before the changes for blocks, and 37 after. Each breakage was a lookup that passed one gateway twice.
`storm-random` at 2,000 had no false denial in 30 seeds, but 10 of them broke P9 or P4 by refusing, and 73,277 requests gave up in all. The one whose links we read had 64 kbit/s links. `--vary budgets` had only refusals, 35 in 4,200 runs. `--vary cpu` had no denial in 2,674 runs, but some answers came late, under a steal of 98% in the one that we read.

## Denials that were fixed

| Shown by | Cause | Change |
|---|---|---|
| Case `slow-gateway-at-the-end-of-the-line`, 2 of 100 runs | The tenure beyond a dead neighbor matured 2.8 s after its death. The survivor there needs 2.8 s for one echo. | That clock starts late by the slack of the dead one's slowest neighbor, which each Sync already stated. 0 of 300. |
| `distant-survivor` at 500, seed 11: 36 denials | Introductions went to dead kin with no receipt, and shared a lane with the crowd that asked for their subject. Word of life was ignored while the presumed dead still ended the range. | They have receipts and the notices' lane. Word of life is judged as SKIP+ would select. |
| The same, 3 of the next 60 seeds | During repair, a query and an introduction reach different "best kin". | A gateway that has the word keeps the queries, and passes the word on once. 0 of 100 fresh seeds. |
| Clean 70013155, garbage 70004138 | Two gateways restarted, met, and founded a fleet in 4 s. Their seed was only slow. | With under 8 neighbors, founding waits up to 15 s while one of them has a silent seed or lost peer. |
| Case `two-unjoined-gateways-found-a-fleet`, 2 of 100 | A blocked seed was never tried through the only neighbor, which was not "idle". | Any neighbor relays. With the row above, 0 of 300. |
| Clean 70067739 | All but one restarted with empty disks. That one's link was too full to answer a pull, so the others came to trust rosters that lacked it, though it was their neighbor. | Every proved neighbor is enlisted. |
| A cold start of 1,000 processes on full cores | The first were acknowledged at 4.5 s, and the line was sorted at 15 s. | Until one is acknowledged nearby, a new adjacent neighbor starts the wait again. Not rerun on processes. |

Wrong guesses:

- For seed 11, receipts alone, and then wider word of life, each left all 36 denials. The full lane was the cause that mattered.
- For 70067739, we first kept a roster from trusting itself while a neighbor had shown a trusted one. The gateway one hop further then trusts itself, and the first matches it.
- For the cold start, we first had any new neighbor start the wait again. In a black start they never stop coming: join p99 went from 4.4 to 8.5 s, and storm p99 from 3.4 to 9.9 s. With adjacent neighbors only, they are 4.5 and 4.3 s. A cold start from a line is acknowledged at 7.0 s, where it was 4.6 s.

## Blocks

Tenure gives repair 2.5 s and three round trips to find a survivor. One that is blocked from its neighbors learns late of their deaths, and is found only through a relay.
Each cell is how many of 100 replays, with other luck, had a denial. Each row includes those above it.

| Change | Clean 70085691: blocked from 20 of 50, then ten die | The same, shrunk: blocked one way, 1.5 s before | Blocked both ways, 1.5 s before |
|---|---|---|---|
| None | 49 of 60 | 4 of 16 | 42 |
| A gateway tells its neighbors that it needs a relay, and tenure beyond a death nearby takes 5 s more | 0 of 60 | 39 | |
| An acknowledged caller that misses an echo is tried through any relay at once | | 5 | 43 |
| Any candidate's second try goes through a neighbor that holds it | | 1 | 26 |
| An id that leaves the last view is vetoed even if its tenure is still to come | | 0 | 11 |

The first change also took clean 70121611 from 14 of 60 to none. There the only holder of a gateway lost its relay, and then faded.
The dead themselves are denied as soon as before. At 1,000, over 3 seeds, storm and damaged p99 were:

| | Before and after the first change | Before and after the other three |
|---|---|---|
| `storm` | 2.50, 3.67 s; 2.50, 3.67 s | 2.54, 3.95 s; 2.53, 3.70 s |
| `storm-front` | 2.39, 3.29 s; 2.40, 3.08 s | 2.39, 3.26 s; 2.38, 3.40 s |
| `storm-weather` | 7.93, 10 s; 8.25, 10 s | Not run |

What lost, on the shrunk case with its 39:

- A survivor that introduces itself left 23, and 12 of 60 in the full case (95eb525). A lost introduction still causes a denial, and it adds traffic when most neighbors are in doubt, as in overload.
- Preferring a relay that has just worked left 45, and relaying sooner once a neighbor needs a relay left 29 to 31. The survivor often does not know yet that it is blocked. It does know who has called it.

Garbage 70003268 founded a second fleet in 60 of 60 replays. We had thought that nobody knocked on the founders. A member did, but the answers were blocked, and a caller is forgotten after three tries.
Such a caller is now held, and counts as a silent seed does: 0 of 200 in the saved case. Waiting until it had missed two tries left 12.

The checker took a fade and an outage for two silences if a few milliseconds lay between (clean 70010251, 70097241 and 80023793), or if the outage was a block toward everybody (garbage 70024308).
P8 calls each one silence. A fade now lasts until a datagram sent after it can cross the gateway's link. A second reader checked that change.

## Denials that are left

All but the first two plainly break P8.

- **A fade that runs into a partition** (garbage 81022234; 21 of 30 replays). The origin's side meets one silence of 2.4 s, which P8 allows. The checker still counts two.
- **A fleet founded in ignorance** (garbage 80058150 and 80077790, so 2 runs in 98,125; 35 and 16 to 18 of 40 replays). Two gateways see what a cold start of two sees, and that must end. In the first, their only other seed is cut off for longer than the 15 s that they wait. In the second they have no seed, and the only pointer to them is junk in a gateway 2.4 s away. A longer wait makes it rarer, never impossible.
- **A blocked gateway whose only way to the denier is one slow relay** (4 runs in 100,000, all in fleets of 3 to 6). Tries through that relay fail or are never made, so the denier does not hold the gateway. Only the relay's view could veto, and it does not.

  | Clean seed | Replays of 30 | The relay's link | Why no view vetoes |
  |---|---|---|---|
  | 81027859 | 11 | 64 kbit/s, with a fade | It still holds the gateway, but the denier does not yet hold the relay. Its other neighbors have given verdicts. |
  | 81048833 | 1 | 64 kbit/s, jammed, with 25% loss | It holds the gateway, but the denier has no current copy of its view. |
  | 81049645 | 3 | 96 kbit/s, a round trip of 1.3 s | The same. The gateway joined after the block, once its obstacle had stood too long to count. |
  | 81083875 | 1 | 64 kbit/s, a round trip of 1 s | It does not hold the gateway either. Each word of life vetoes for 2.8 s, and the next comes later. |

  In the second and third, a denier that knows it lacks a living neighbor's view could hold back. That is untried, and a flapping neighbor must not stop denials by it (P9).
- **A block both ways that begins just before the neighbors die** (the last column above, 11 of 100; made by hand, and met by no search). Nobody has yet needed a relay, and neither end hears the other call. The veto from the dropped view can lapse before a new view lists the survivor.
- **A false verdict through two relays** (clean 70081405, four gateways; 10 of 400 replays before the changes for blocks, and 3 of 800 after). The denier is blocked from the subject and from its only other holder. That one loses 25%, and the way round takes over 2 s. Both are given up together, so no view is left to veto. Withholding the verdict on a suspect that has used up its retries changed nothing.
- **`slow-survivors` at 60,000** (seed 9101 on 0cb0bac: 6 denials and one eviction of the living). It is not traced, and 24 seeds at 1,000 and 48 at 3,000 had no denial. Seed 409 at 3,000 also evicts one living gateway. We guessed that it was a jammed survivor, but none of the eight was evicted.

## Joins

A joiner took the longest wait that any neighbor's roster named. Each neighbor that learned of it late started that wait again, so in a crowd it was paid two or three times.
But one trusted roster that has had the id for the time that news takes is proof enough, so now the shortest counts. It is void if a neighbor dies meanwhile.
A joining neighbor is no longer an obstacle either: it denies nobody, and already makes the joiner wait as long as a new tenure.

| Join p99 at 1,000, seed 1 | Before | After |
|---|---|---|
| `storm` | 5.3 s | 4.6 s |
| `rejoin` | 11.2 s | 4.6 s |
| `black-start` | 9.4 s | 4.3 s |

`reclosers` still takes 5.9 s (seed 2), and `storm-random` at 2,000 from 5.5 to 10 s on field links. There the last obstacle goes 2.5 s or more after the start, and the 2.8 s must follow it:
if the obstacle was dead, the gateways that it hid are only then being found. We found no safe way to overlap the two.

## Refusals

- **For ever, in a calm fleet** (clean 70003041). Routes avoid slow neighbors, and a dead id's best kin may be the only one with it in range. It is now asked last.
- **A range that never completes in 3 s** (garbage 70003138). One request every 4 s kept a helper alive, and with it the belief that the range was crowded. A helper now forgets that.
- The rest that we traced are overload or distance: dozens of requests a second, with their copies, into one 64 kbit/s link; or fleets of two or three whose only neighbor is 2.5 s away, so that 10 s hold two tries. The three broken repairs of the last search were not traced: 81018574 and 81096424 left a range refused in a settled fleet, and 81031520 idled at 437 bytes/s, where 400 are allowed. Nor was its stale watch, 81003824. Earlier broken repairs were whole-line ranges from a badly placed origin through a slow collector.
