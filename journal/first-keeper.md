# From a denial to an answer

All figures are simulated, with attempts of 3 s, and are model-labelled. One seed moves a count by a third, mostly through the holds that it happens to begin.
[A patch](patches/first-keeper-rig.patch) has the rig. It plays a storm or a phase of the check, and asks every witness of each death five times a second whether it would deny it.
`TestZS` and `TestZZ` there take the size, seed and switches from the environment, as in `N=300 S=311 X=nh`. *No holds* is that switch, which also drops holes, flanks and ties.

## The problem

`mixed-storm` had a storm p99 of 7.7 s at 1,000, and 6.9 s with every hold, hole and flank switched off. Release 0.6.1 has 6.1 s. Most violations of `make verify` were ranges that came just too late.

## Where the time went

This is seed 690412 at 1,000, in seconds after a power cut.

| Until | Half of the deaths | Nine in ten |
|---|---|---|
| A first try is missed | 0.1 | 0.2 |
| The first suspicion, and the call to the witnesses | 1.2 | 1.9 |
| The first verdict | 5.2 | 6.3 |
| The first witness may deny | 5.4 | 7.2 |
| Half of them may | 6.0 | 8.9 |
| A waiting client has its answer, counted from the first witness | 0.8 more | 2.2 more |

If each request had ended the moment that its first witness might deny, the storm p99 would have been 5.8 s, and 5.4 s with no holds. **That is the floor of any change to the searches.**
Four of those seconds are the wait for word through a satellite or a radio, which nearly every gateway has as a neighbor. [No evidence shortens that](quicker-verdicts.md#what-evidence-cannot-shorten).

Two oracles bounded the rest, on seeds 301 to 305 at 300.

| | Gave up | Over 5 s | Damaged p50, s |
|---|---|---|---|
| As it was | 59 | 573 | 3.1 |
| No last calls, by keepers or origins | 49 | 489 | 1.8 |
| Every keeper denies as soon as any witness may | 35 | 505 | 2.9 |
| Both, and an origin takes the denial of a neighbor that it has yet to doubt | 16 | 419 | 1.8 |

A keeper that lagged behind the first mostly waited for a slow neighbor's view, a flank, or a hold that it had dated by its own first miss.

## What was kept

**A range recovers sooner from one lost lookup.** Of twenty, one is mostly lost.

- An id that only a roster names is looked up by two ways.
- A question to the last denier is repeated as soon as a call would be, and to that denier too.
- A late keeper's promise no longer puts off the next round for an id that another has denied. That had cost up to 2.3 s.
- A collector's query stays at its keeper for at least 2 s, since its present waiters may leave sooner.
- A retry looks up the dead of its last attempt at once.

**The two last calls run side by side.** Among mixed links each takes 0.9 s, and 1.9 s at a satellite. A keeper now gives the address as its own call begins, and a collector sends its list of addresses again as that grows. Neither call is any shorter.
A slow origin on a full link owes a second call. Its retry now makes that at once, from the address that it remembers.

**A keeper shares a query** with three likely neighbors of its subject. Each copy is judged there as the origin's own next try would be, and needs a settled tenure. No keeper passes on another's denial.
A keeper shares nothing while it has word of the subject or sees a block, nor in the first 3 s of a silence, when a hold may have reached it and not the others. A keeper that wrongly may deny is still found sooner than before, so the searches below are what this rests on.

**Repair keeps to half of a slow link that is full,** in place of three quarters. See [the next section](#why-narrow-members-jam).

## What each gains

Rows have different parents, as other changes were landing. Counts are sums over the seeds.

| Change | Run | Before | After |
|---|---|---|---|
| The first four points, and last calls side by side (a draft) | `mixed-storm` at 1,000, seed 690412, no holds: storm p99; damaged p90 | 6.9 s; 7.0 s | 5.8 s; 5.6 s |
| The same | At 300, five seeds, no holds: gave up; damaged p50 | 41; 3.4 s | 38; 2.9 s |
| The same | The check's churn at 300, five seeds: violations | 67 | **92** |
| Sharing, in a draft with no wait of 3 s | `mixed-storm` at 300, ten seeds: gave up | 154 | 111 |
| The same | Churn at 300, five seeds | 102 | 67 |
| The second last call | `mixed-storm` at 300, ten seeds, no holds: gave up | 72 | 48 |
| Sharing, repair's half and the retry's lookups | The check's mixed links at 300, five seeds | 163 | 110 |
| The same | Churn at 300, three seeds | 57 | 47 |
| Sharing, repair's half and the second last call | `storm-weather` at 300, five fresh seeds: gave up | 441 | 358 |
| The same | `storm-random`, likewise. One seed rose from 685 to 832, and one fell from 343 to 282 | 1,068 | **1,151** |

The rise in churn is partly [the second accuser](#what-lost), which was taken out. With all four points off again, a later build had 82 against 85. The retry's lookups were not measured apart. Datagrams rose by 1 to 3%.

In 236 runs of `districts`, `walls`, `ties`, `bridges` and the saved cases, the same three cases denied with sharing and repair's half as without. Runs with a refusal were 24 and 23.
Of 140 fresh runs of `districts`, `ties` and `bridges`, one denied: seed 77100039, behind a way with 8 datagrams a second, which is not the default. It does so at the same moment without those changes, and did in 9 of 10 replays before this page.
Five of those runs missed the limit on idle traffic. Two of them miss it without the changes too, and the other three by 0 to 19%.

With everything as merged, seed 690412 has a storm p99 of 7.05 s and 5 give-ups, against 7.67 s and 14. **That misses 0.6.1's 6.1 s.** The plain `storm` at 1,000 has a damaged p99 of 2.9 s on seed 301, by the rig's count, and nine in ten of its answers come within 0.21 s of the moment that a witness may deny. It was not played at 60,000.

These are five fresh seeds of `mixed-storm` at 1,000, on 9e883bb0, which also has the same day's changes to the holds. No run had a false denial.

| Seed | 881 | 882 | 883 | 884 | 885 | Sum |
|---|---|---|---|---|---|---|
| Storm p99 on 0.6.1; now, s | 8.3; 8.1 | 8.1; 7.7 | 7.5; 7.4 | 10; 10 | 10; 8.4 | |
| Gave up | 54; 23 | 41; 20 | 25; 7 | 117; 42 | 72; 33 | 309; 125 |
| Violations | 1; 0 | 1; 0 | 0; 0 | 7; 1 | 1; 0 | 10; 1 |

## Why narrow members jam

In the check's phase of mixed links, a fifth of the feeders narrow and another fifth get 300 ms more, at the same moment. This is what a member of 8,000 bytes a second was offered.

| Second | Bytes | Suspects of its own | Mostly |
|---|---|---|---|
| 1 | 12,400 | 4.5 | Tries and echoes: the new delay has raised alarms everywhere |
| 2 | 15,800 | 4.3 | Tries of a suspect, and calls through helpers |
| 3 to 5 | 13,200 to 10,300 | 3.0 to 1.7 | Word that others answer, relays, vetoes and testimony |
| 7 | 7,500 | 0.7 | The same |

All knew their rate after 2 s. Calls for ranges were a twentieth of the load, or a quarter in a crowded feeder. So the members jam one another with the answers to their own doubts, and the worst of them gets one call in fifteen.
The phase's deaths come at 10 s, and a request that fails its attempts until then cannot end in time.

These are the ranges of wide origins that began in seconds 4 to 7 and were refused, on five seeds at 300 with no holds.

| | Refused |
|---|---|
| Before | 289 |
| No cars or helpers' calls to a full link, fewer relays, alarms and refutations there ([patch](patches/first-keeper-rig.patch), `cars` to `alarm`) | 254 |
| **Repair keeps to half of a full link** | 105 |
| To three eighths; to a quarter | 149; 94 |
| To three eighths, with the second row | 76 |

We took the half, which is what repair is promised anyway. On top of it, the second row gained nothing on eight seeds: 216 against 119.

## What lost

| Variant | Result |
|---|---|
| A collector calls a silent narrow member every 300 ms ([patch](patches/first-keeper-nudges.patch)) | 1,731 attempts failed against 1,499. At 150 ms, 1,686 |
| Two ways for a member that others take for running | Churn had 95 violations against 85. It gives a starved gateway two accusers |
| A slow origin always sends two copies, and a third try early ([patch](patches/first-keeper-hedges.patch)) | Its lookups that took 3 s over their floor: 222 and 232, against 228 |
| A neighbor that has missed a query gets its first tries closer together (`soon`) | The first suspicion came after 1.44 s, against 1.38 |
| Every question to a denier goes twice where loss is likely | No change |
| Sharing with six, on any link, and no keeper's last call | Storm p99 5.96 s against 5.90 with three, with no holds |
| A keeper gives the address early among quick links too | Damaged p50 in `storm` from 0.61 to 0.48 s, with the other changes. But an origin then finds a run of 0.19 s, [whose silence is counted wrongly](bugs/s-silent-ms-reaches-back.md). Keeping such a run silent for longer had 76 of 175 ranges refused beside a crash loop |

We guessed that queries wait in a weak origin's lanes, since some left 2.5 s late. They had gone to a dead first hop, and a satellite waits that long for a receipt. In two storms, four datagrams waited in a lane for over 0.5 s.

## What stands in the way

- **Holds.** At 1,000, the check's phases of mixed links and churn still had 79 and 70 violations in their first 27 s, against 73 and 70 in the whole phases before. Their verdicts come after 5 to 7 s, and most keepers hold until 9 to 11 s.
- **The verdict.** A dead gateway on a satellite is first suspected after 2.8 s, and denied after 8 s. Those deaths set the p99, and the aim of 5 s is below the floor.
- **A weak origin's last call.** With the lookup before it, that outlasts one attempt, so such an origin needs two for any gateway that is dead.
- **A range of 32 in bad weather** takes about 3 s with no fault, and each retry goes to a collector that must begin a round. In `districts`, seed 880100021, one failed eight attempts in a row after the heal, which breaks P4. Two other runs ended so on other builds. Of 18 fresh runs of that family, none did before this page or after, so it is not known whether that has become likelier.
- **The first 4 s of a jam.** No change above touched those.
