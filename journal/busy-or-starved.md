# Busy or starved: a fleet that is short of CPU

## The problem

At 60,000 on real sockets, repair fills the cores for a few seconds, and the fleet then [stayed overloaded](full-size.md). 1,500 gateways in three processes on one core showed the same, so we counted every datagram there by kind and second.
[The old rules](short-of-cpu.md) were made for an agent beside a runaway process, and four things in them fed on lag:

| Cause | How it showed |
|---|---|
| Once two neighbors lagged, every suspect got 8 s more | Trials took 9 to 17 s, while clients asked again and again |
| Each gateway told all its neighbors of its lag, and answered an accusation to all of them through a third | Each was over a quarter of all datagrams at its peak |
| Lag passed for a block. Views were unfinished and tries unanswered, so gateways took themselves for bridges, and vetoed all their neighbors | In `garbage`, 38,000 veto messages a second, and rising |
| Nothing limited the repair that was under way | Turns came over 2 s late, which voids every proof of life, and so makes more work |

## The rules

**A gateway states the stall that it expects.** The driver gives the core its process's CPU time, and so its *share* of a core. A process that has a fair share is *busy*: its next wait is at most twice its last.
One with almost none *starves*: 50 ms of work, such as a collection of garbage, keeps it silent for 50 ms over its share. That fits the stalls that we had seen, of 3 to 8 s at 60 to a core and 20 to 30 s beside a runaway process.
`safety.NextStall` is the sum of the two, bounded by 128 times the square of the lag, so that a hiccup costs little.

| A suspect gets | When |
|---|---|
| The stall that it stated, up to 3 s, or as much as a second gateway now expects | Always |
| Twice the second longest lag around, less a fade | Always. A busy gateway tells all its neighbors only from a lag of 750 ms |
| 1 s | For 4 s after one began to starve |
| The second longest stall around, up to 8 s, or 20 s if four starve | For 4 s after two began to starve together |

The judge's own lag is no longer part of it, which settles [a bug](bugs/n-stalls-put-off-verdicts.md).

**Lag makes no traffic.** Every timeout includes it. A gateway that lags answers all who wait in each turn, those first who have waited longest. It tries few relays, and seeks no proof of a block for what lag explains.
A veto's way to the kin of its id forks three times at most. Word of a busy neighbor is kept for 16 s, so that it is not doubted anew.

**Repair goes at the processor's pace.** Beyond a lag of 400 ms, a gateway sends four datagrams that can wait in the time by which it is over.

**Origins hold back.** Beyond that lag its reports say that it is busy, so [the rules for jams](jams.md) slow the retries of those who have CPU to spare.

**Deadlines.** A loop rings them every millisecond. It used to after 16 visits, which could take a second. A busy process that is over 500 ms behind also ends requests early by the excess.

## Each step

These are single runs on one core of a machine whose others were busy. The same build varied by a factor of two, and by far more while other work ran on that core. The figures are requests that gave up.

| Real sockets | `storm`, 1,000 | `storm`, 1,500 | `garbage`, 1,500 |
|---|---|---|---|
| Before | 220 | 1,189; 2,577 | |
| Stated stalls | 0 | 831 | |
| Deadlines rung by time, and no news from the busy | | 416, none late | 14,345, never exact |
| No vetoes for lag | | | 13,024, never exact |
| Timeouts with lag | | | 13,750, never exact |
| All echoes in each turn | | | 11,892, never exact |
| Pacing by the square of the lag, from zero | | 555, and the storm was never exact | 2,655, never exact |
| Pacing from 400 ms, and the longer memory of the busy | | 174 | 1,406, exact in 30 s |
| That pace, three times as slow | | | 1,314, exact in 38 s |
| The chosen build, while a test suite shared the core | | 6,140 | |

The simulator repeats exactly, so it settled the smaller rules. Its scenario is `storm` at 1,000 with `"machines": {"gateways": 100, "speed": 0.09, "one_process": true}`.

| Simulated | Gave up | Living evicted |
|---|---|---|
| Before | 935 | 0 |
| Stated stalls, and no vetoes for lag | 209 | 1 |
| No answer to all from the busy | 73 | 3 |
| Timeouts with twice the lag, and all echoes in each turn | 260 | 25 |
| Word of the busy kept for 20 s, in place of 4 s | 123 | 0 |
| Pacing, and timeouts with the lag once | 94 | 0 |
| After other changes to the core | 196 | 6 |
| Echoes in turn | 197 | 0 |
| Pleas in place of disputes, and none for lag | 157 | 0 |
| Origins hold back | 125 | 0 |

At 60,000 on 150 machines, the rules up to the pacing took `storm` from 45,089 requests that gave up to 55.

## Where it still collapses

The last build was played on real sockets while the machine was busier. `storm` on one core gave up 7 requests at 1,000 and kept every promise. At 1,500 it gave up 898, and broke P1 and P9.
**`garbage` at 1,500 collapsed in all three runs,** and so did the build that had come through it above. All but the first of these ran side by side, and none denied anybody or was exact again.

| Build | Gave up | Living evicted |
|---|---|---|
| The last | 15,489; 9,860; 16,607 | 49; 63; 49 |
| The one that gave up 1,406 | 13,826; 13,900 | 27; 12 |
| Before these rules | 18,539 | 0 |

About 170 turns a second then come over 2 s late. Each has all neighbors proved again, and presumes those dead that have not answered since the last, so about a quarter of all datagrams go to mending views.
Not tried: letting a busy gateway keep its proofs through a stall that it had announced.

## Sixty processes to a core

This is `storm-crowded` at 480, with its cores slowed from 0.16 to 0.11. The fleet is then near the point from which it does not come back, so luck matters.

| Simulated: gave up; living evicted | Seed 3311 | Seed 3312 |
|---|---|---|
| Before | 44,959; 5,983 | |
| The rules up to the pacing | 5,771; 5 | |
| Few relays, and no answer to all for those who know | 4,104; 2 | |
| Attempts end three lags early, and pleas replace disputes | 35,306; 3,056 | |
| No pleas for lag | 28,857; 145 | |
| A trial's tries are spaced by the lag | 19,019; 9 | 39,156; 243 |
| Attempts end one lag early | 26,628; 87 | 37,663; 271 |
| Attempts get all their time | 792; 0 | Still jammed when it was cut off |
| Origins hold back from a lag of 200 ms | 833; 0 | 236; 0 |
| From 400 ms, as chosen | | 161; 0 |

On real sockets, one core of our machine stands for four to six of the small ones. The first two runs below were before the last five rows, and side by side.

| 300 processes on one core, in `storm-front` | Gave up | Denied or evicted alive | Exact | Late answers |
|---|---|---|---|---|
| 0.5.0 | 311 of 11,006 | 0 | 19 s | 2 |
| New | 74 of 11,035 | 0 | 12 s | 3 |
| The last build, run later | 117 of 11,014 | 0 | 18 s | 0 |

With 480, an earlier build gave up 1,705 against 0.5.0's 1,227. 360 gateways in six processes on one core kept every promise in `storm`, and gave up none.

## Beside runaway processes

Half of 300 real agents shared a core with two busy loops of the highest priority, through a moving storm. A run passes if none of the living is evicted, and the fleet is exact 39 s after the storm.
The build before these rules passed its one run, and 0.5.0 was not exact in its one. Builds on the way passed 3 of 12.
With the allowances as they are now, or nearly so, 7 of 8 passed, and were exact in 20 to 27 s. In the other, one neighbor evicted a living gateway. None of the eight denied anybody, and 2,300 to 3,600 of 10,800 requests gave up.

## What failed, and wrong guesses

- **Letting the two worst stalls count for as long as they are stated.** Two gateways that stutter all day then slow every verdict around them. So does counting one onset beside one that stutters.
- **5 s in place of 8 s for those who may share a machine.** That would keep P9, but one of two runs beside runaway processes evicted 58 of the living, and denied 3.
- **Letting a suspect's own 20 s stand while any two neighbors lag.** The dead were still on trial 30 s after the processor had come back.
- **Ending every attempt early while lag recurs,** to keep P1 on full cores. Clients then make more attempts, which kept the cores full, and real agents were late as often as before.
- **We took an eviction of a busy hub for a long stall.** It had a turn every 0.7 s. All its neighbors had been heard in that turn, so their order fell to their ids, and the budget never reached the highest. The answer to all had hidden this.
- **A second more for every lone suspect** ([patch](patches/busy-or-starved-lone.patch)) covers a first stall of 3.2 s, as 0.5.0 did. But far neighbors see a storm's dead as lone: at 1,000, the p99 of dead ids in `storm` went from 2.9 to 3.2 s, and at 300 `one-crash` went from 2.65 to 3.47 s.
