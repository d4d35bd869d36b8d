# Why verdicts come late, and why storms were marked

## The problem

[The scoreboard](scoreboard-0.7.md) had `mixed-storm` mark 120 answers where 0.6.1 marks 11, and `cuts` 1,603 against 1,406. `mixed-storm` and `storm-weather` gave up as many requests as before.
In churn, a dead gateway beside starved ones was refused for 16 to 20 s.

We logged every mark with its origin's count, and twice a second, what each keeper of a dead id was waiting for. All figures are simulated, with attempts of 3 s.

## Marks

Of the 683 marked answers of `mixed-storm` on seed 2, counting each attempt, 656 came from origins that counted 60 to 90% of the fleet themselves.
They had taken the denial of a gateway that took itself for cut off, and then marked all their answers for seconds. About ten gateways were such a source. Each counted 46 to 50% of a size that was up to 18% too high, while most of its neighbors counted over three fifths.

| Option | Result |
|---|---|
| Mark only the answer that rests on such a denial | Not built. P8 has an origin go on marking, and it cannot yet tell a real cut from this |
| Hold the remembered size to the roster's | Not built. A gateway's two counts err alike, so a small side would look larger |
| **In a fleet of over 256, disbelieve a count of 40 to 50% while two thirds of the neighbors answer and do not vote** | 208 and 683 marks became 0 and 3 on seeds 1 and 2. A later build had 29 requests marked on seed 1 |

With 49% cut off and a quarter of the links poor, 24 fleets of 280 to 303 then had no denial without the mark, of 6,107.

The marks of `cuts` are no fault. Nearly all of the difference is on the side that is cut off, in the first cut of 4.2 s: 191 against 42. Probably 0.6.1 held those requests until the heal. Over seeds 1 to 3, `cuts` marks 3,547 against 3,964.

## Give-ups

| Storm | What its keepers wait for | First denial of a dead id, median |
|---|---|---|
| `sites`, at 400 | Holds. Only the sites that come back lack tenure, as they must, and others answer for them | 5.6 s |
| `sites`, at 1,000, with no holds | Little. It gave up 11 requests on seed 2 | 2.7 s |
| `mixed-storm`, at 400 | After 7 s, holds five times as often as trials | 7.3 s |
| `storm-weather`, at 1,000 | Trials: 0.5 s until the first try, 1.4 s until the call, and 3.4 s for the witnesses | 6.1 s, and 5.4 with no holds |

In the two with a front, a feeder's members die one after another, for 5 to 11 s. Each attempt then meets a fresh death, and a request gives up if the last verdict comes over 10 s after it began.
So give-ups fall only in proportion to the verdict's time. With every verdict at the floor of 3.7 s, 32 of one seed's 70 would remain, and 7 of another's 82.

Two ideas lost, on seed 2 of `storm-weather`, which gives up 82:

- **Doubt sooner beside other suspects** ([patch](patches/late-verdicts-earlier-doubt.patch)) gave up 79, and gained 0.1 s. The first accusers of a front's victim mostly have no other suspect, we think.
- **No veto when the view of a neighbor that still answers is dropped** gave up 76. That veto is the commonest wait after 7 s, but other keepers answer meanwhile. It would shorten a margin, for a gain within the noise.

The one broken promise of `mixed-storm` on seeds 1 and 2 has a radio list a feeder of over 30 radios. That takes 2 to 3 s with no fault, so four attempts can all run out.

## Churn

The storm comes 2 to 3 s after a machine's gateways first say that they starve. Whoever has two of those as neighbors takes each suspect to share their machine, and gives it 8 s, or 20 s if it has four.
That is why healthy witnesses had not begun their closing tries. One such witness is enough, since its view vetoes the verdict of all others.

The benchmark makes this worse than it is. A paused simulated gateway knows no share of a processor, and so states the longest stall. By calculation, a real one would state 4 to 8 s.
We left the margin. It lies outside P8, and P9 would have it at about 5 s, but [that denied the living](busy-or-starved.md#what-failed-and-wrong-guesses) beside runaway processes.

## What could not be deleted

The waits of small fleets are older than the vetoes, so we tried without them. Each row is 10 replays of the 50 plain saved cases, unless it says otherwise.

| Switched off | Replays that deny |
|---|---|
| The wait for the slowest of few ways | 10, all of one case |
| Helpers from views, and the announcement of a gateway whose neighbors are all silent | 1 |
| Those, and the trials of strangers | 29, of five cases |
| Telling a witness as its fade ends, in 180 runs of an only way that fades | 1, against none |
| Awaited trials, also in 120 runs of an only way and the simulator's tests of slow ways | None |

Only the last may be spare, and has about 85 lines. It stays, since by calculation a gateway that gains an id would otherwise be ready 0.7 s before word through a satellite that fades. Only a mayday would then cover that.

## What is left

- Decide between P9 and the shared stall. A Sync that named its sender's machine would settle it in the field, where each gateway has its own, but not in a test on one machine.
- A hold runs from each keeper's own first missed try, which can be 2.5 s after the death. An adopted verdict shows an earlier one.
- Search thousands of runs without awaited trials, and delete them if none denies.
- `TestMostVerdictsOnASlowMachineFallWithinAClientsPatience` fails on 5 of 20 shifts. A dead gateway that had stated a lag of 1.9 s gets nine tries half a lag apart, and a wait of 2 s, which is 10.6 s. [That spacing is a margin](slow-machines.md).
- `TestEveryProcedureOfTheManualBearsFaultsAtEachStep` fails on 1 of 8 shifts. A gateway that has dropped an authority, and rejoins late, waits for two more changes of key. That can take over the test's 80 s.
