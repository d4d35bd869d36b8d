# Searching tenure and the roster for false denials

The [model](model-check.md) checks the rule. It has no slow links, full lanes or seeds, and every fault below lay in one of those.
They were found by `fernlab chaos --vary links,pairs,watchers` and by `distant-survivor`, and traced in the decoded datagrams.
A seed's luck changes with the core, so most causes have a saved script or a unit test. The introductions' lane and receipts, and the helper that forgets, have neither.

| Search | Runs | Denials | Breakage | Broken repair | Stale watch | Refusals |
|---|---|---|---|---|---|---|
| The old core | 70,939 | 1,000 | 0 | 2 | 3 | 1.8% |
| Tenure as first landed | 13,141 | 4 | 3 | 5 | 0 | 0.65% |
| With all below but the cold start | 19,799 | 3 | 1 | 0 | 2 | 0.48% |
| With all below | 9,807 | 2 | 2 | 1 | 0 | 0.32% |

No run had a wrong answer. So denials went from about 1 run in 3,000 to 1 in 6,000, on few cases, and not to none. Each breakage was a lookup that passed one gateway twice.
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

## Denials that are left

The last two kinds plainly break P8.

- **A fleet founded in ignorance** (garbage 70003268 and 70123466). Two gateways hold no working pointer to the rest, whose knocks on them are lost or blocked. They see what a cold start of two sees, and that must end. A longer wait makes it rarer, never impossible. A review agreed as to the kind, but not for 70003268: the rest held a founder's address, with a clear path for about 6 s, and did not knock. So the checker goes on reporting it.
- **A fade that all but runs into an outage** (clean 70010251 and 70097241: gaps of 9 and 13 ms before a pause; garbage 70024308: into a block toward everybody). Others see one silence. The checker counts two. A review confirmed, for the first and the last, that P8 allows these.
- **A false verdict through two relays** (clean 70081405, four gateways). The denier is blocked from the subject and from its only other neighbor. That neighbor loses 25%, and the way round takes over 2 s. Both get verdicts together, so no view is left to veto. This one is not known to be unavoidable.
- **A survivor that is blocked from all who should now hold it** (clean 70085691; 40 of 60 runs with other luck). It is blocked from the nearest 20 of 50 gateways, and then ten of its neighbors die. Far ones still reach it, but links through relays take longer to make than a tenure does. Having it introduce itself whenever most of its neighbors are in doubt (95eb525) left 12 of 60, since the veto still lapses first. We took that out: overload also puts most neighbors in doubt, and we had not measured what it adds there. This one can be avoided. Clean 70121611 is a small form of it: the relay to a blocked neighbor stops, and the gateway goes on using it for 2.2 s.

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
- The rest that we traced are overload or distance: dozens of requests a second, with their copies, into one 64 kbit/s link; or fleets of two or three whose only neighbor is 2.5 s away, so that 10 s hold two tries. The last few broken repairs were whole-line ranges from a badly placed origin through a slow collector.
