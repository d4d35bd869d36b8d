# Requests near a slow gateway are refused for over 10 s

Status: open. Four causes are fixed.

**Found by** the fault search, `--mode clean --shapes faults --vary links`. A model traced it.

**How it shows.** In fleets of 3 to 30 on slow links, a request is refused for 10 to 15 s although neither of its ends has had a fault. Of seeds 0 to 499, 14 failed before the fixes, and 7 with them (1b308e1). On 127c284a, 5 did.

| Cause | State |
|---|---|
| With under seven neighbors a link is never measured. Loss from its own queue then doubled every datagram, which kept it full. Even the origin's own id was refused | Fixed: no copies on a busy, lossy link that has no known rate. Seeds 58, 240, 346 and 492 pass |
| The best kin of an absent id and its likely neighbors had all just restarted, so the query never reached the one gateway that still had tenure | Fixed: a best kin that is joining also asks the nearest acknowledged neighbor on each side. In 60 replays of seed 18, 18 failed before and 12 after, and the request that failed first in 11 of them no longer does. Seed 103 fails 33 and 32 |
| A run that all other neighbors held was still on probation at one, and so gave no word | Fixed: probation ends once most views list it. Seed 18 failed 57 of 150 replays before, and 34 after |
| A joiner was placed only at a moment when all in its range held it, and lost its place whenever a holder's view was on its way. Beside a few crash loops it never gained tenure | Fixed: each must have held it once, and it then takes the full wait. The model check passes with a rule that is laxer still. Seed 18 failed 31 of 150 replays before, and 24 of 300 after |
| Those who could deny an absent id have no tenure for it, since they have just joined, paused or lost neighbors. That is six of the seven, judging by their requests and faults. The seventh is a range beside gateways that are joining | Open. A denial rests on that wait |
| [A pause beside a storm](k23-starved-machines-hold-up-answers.md) put off all verdicts | Fixed |

**Cost.** In real bad weather, a fleet too small for trains sends no copies under load.

**Tried in vain.** Ranking slow kin where no other is known gave 10 failing runs in 500, against 8. Better guesses at a first round trip took seed 18 from 24 of 300 to 21.

**Not tried.** The one acknowledged gateway could deny an id that its own roster lacks. But one roster may be behind, which is why a range needs two.

**Test.** `TestNoCopiesOnABusyLossyLinkThatWasNeverMeasured`. `TestNothingIsRefusedForLongNearASlowGateway` is expected to fail.

**A word that had come.** In seed 18 of `--vary links`, a range of one id ran out of time a second after that gateway had answered another request at the same origin. Any range now takes such a word for a member that it has tried in vain.
That request now ends with the other, and the seed passes. But its script refuses as often as before, in 14 to 18 replays of 200, mostly lookups of absent ids.

**Two tests that luck turned.** Seed 18 and `only-a-slow-neighbor-is-left` (its seed plus 7) began to fail with no rise in their rates.
Of 100 replays each, 12 and 1 failed on 3d4a3d5d, 14 and 1 on 62eb5e31, and 11 and 2 on 4fee0fbf.
The case turned after 18569705 and by 62eb5e31, and seed 18 after that and by 94aecebb.

| Test | What the request waited for | Change |
|---|---|---|
| Seed 18 | The best kin was joining, had just woken, and suspected all its neighbors. So it asked only the nearest acknowledged one, which did not have the id in range. A nearer joiner gained tenure 4 s before the deadline, and had not been asked | A joining best kin also asks up to three nearer joiners on each side, if it can afford that. They deny by the same rule as before |
| The case | Nothing held it. Four denials in a row never arrived over a link with 5% loss, and a round trip of 2.5 s leaves time for three tries | Where a round trip takes over 2 s, a lookup's third try and its answer go twice |

**Both now pass partly by luck.** In 300 replays, seed 18 fails 43 times against 49 on 4fee0fbf, and the case 3 times against 5. Neither gain is beyond chance.
In three of four failing replays of seed 18 that were read, no restarted gateway had joined again until the request's last second, which is the open cause above.

Those rates are of a32081aa. The nearer joiners now get only retries, which costs less. That was chosen because it also moves the luck of another case:
on a32081aa, `seed-echo-restarts-the-knocks-of-an-outage` with its seed plus 7 is not idle after 112 s of quiet (1 seed of 60, and none on b928a7f2).
Its gateways still send vetoes of arrival and word of a tie. That cause was neither found nor mended.
