# A few slow machines in a sound fleet

## The problem

[`storm` at 60,000](full-size.md) gave up 4,343 requests beside two machines whose hosts withheld over half their CPU. On 36 one-core machines, one that froze for about 2 s had 23 late answers, and ten refusals of 10 s.
The [earlier rules](busy-or-starved.md) were made for a fleet that lags everywhere. The first run's records are gone, so what follows was traced in the simulator, and is not proved to be what happened there.

All simulated runs are `storm` at 1,000, seed 1, with 60 neighbors by id in each process and attempts of 3 s.

| Case | What happens |
|---|---|
| Stolen | At speed 0.16, two machines lose 55% throughout. One dies in the storm, and the other lies beside the dead. Its turns come up to 2.6 s apart |
| Stutters, lives; stutters, dies | At speed 0.3, one of those two is paused for 0.8 to 1.4 s at a time, with under half a second between |
| Frozen | At speed 0.3, the living one loses 97% for 2.5 s, well after the repair |

## The causes

We looked for one rule, and found that lag was counted many times over, and that a gateway sends one round's budget in a turn, however long ago its last was.

| Cause | Change |
|---|---|
| A trial's tries were spaced by the lag even after the stall had been waited out, so a lag of 2 s made a verdict of 11.5 s | The last tries are not spaced |
| Each stall of 2 s began all trials anew, and had all neighbors proved again. The stolen machine reached 20 of its 200 verdicts | A stall that the neighbors were told of ends only tenure |
| Answers to accusers filled each turn, so a second try could wait 14 s. The first call to helpers was put off by each new proof of the link. Word through others of a gateway that lags passed for a block, which has two trials of 9 s | From a lag of 0.5 s, tries go first. That call leaves out the suspect's lag. Word within a stated stall, or the judge's own lag, shows no block |
| Echoes filled each turn, and carried no view. So the old view went on vetoing the dead at sound keepers | They carry changes of view |
| A judge among laggards threw away others' verdicts as too short | It keeps them, and waits out the rest |
| An origin's last call allowed for its own lag four times, which is up to 10 s. The ten real refusals were all of long-dead ids, from the machine that froze | Once |
| An attempt at a lagging origin has time for one try, and each took the same way to the same dead hop | A retry takes another |
| A verdict allowed nothing for [a witness that lags](bugs/n-lagging-bridge-comes-too-late.md) | From 750 ms it counts as slow, and its neighbors' trials take 4 s |

Each row below adds to those above it, and is one run. The figures are requests that gave up. Small differences may be chance.

| Step | Stolen | Stutters, lives | Stutters, dies | Frozen |
|---|---|---|---|---|
| Before | 168 | 33 | 9, not exact in 20 s | 11 |
| The last tries | 180 | 22 | 11 | |
| Stalls that were told of | 164 | | 11 | |
| Tries first, the first call, and no block | 134 | | 11, exact in 13 s | |
| Views with echoes | 85 | 18 | | |
| Verdicts are kept | 83 | 9 | | 9 |
| The last call | 71 | 7 | | 0 |
| Retries by another way | 62 | 12 | | |
| A slow witness, and late word at a lagging judge | 44, exact in 18 s | 17 | 2, exact in 11 s | 0 |

The frozen machine had three requests deny its gateways, before and after. It gave no warning, and was silent for longer than P8 covers.

`storm-crowded` at 480, on cores of speed 0.11 with seed 3312, gave up 781 before, and 310 after the first five steps.

## One loop starved its own gateways

In deep overload [living neighbors were evicted](bugs/k06-agents-on-full-cores-denied.md), and we blamed the proofs after a stall. In fact the victims had no turn for 8 to 22 s, while their judges had one every second or two.
A loop breaks off its line every millisecond for deadlines and clients, and each of those is a whole turn. It counted that millisecond from the start of a break, so after a long one it made a single visit.
Gateways with a request under way thus had nearly all the core. Now the line gets as long as the break took, up to an eighth of the pass's age.

These are runs of `garbage` on real sockets, with 2,100 gateways in three processes on one core. None was exact again, or denied anybody. With 1,500, the old build did not collapse on that day.

| Build | Living evicted | Gave up, of 34,786 | Late answers |
|---|---|---|---|
| Before | 44; 34 | 26,003; 25,792 | 38,477; 37,387 |
| The first four steps; the first five | 927; 707 | 27,208; 27,054 | 49,725; 52,732 |
| And breaks a thirty-second of the pass's age apart, still counted from their start | 77; 157 | 6,882; 14,517 | 927; 11,533 |
| As chosen | 0; 1; 1 | 18,869; 23,237; 19,341 | 13,138; 20,123; 14,009 |

So beginning all trials anew had hidden most of the harm.

## On real sockets, and what got worse

We played `storm` at 1,000 on 17 loopback hosts, of which two shared a core with a busy loop of high priority. Each build ran once. Neither denied anybody, or was exact within 20 s.

| Build | Gave up | Refusals that break P9 | Late answers | Living evicted |
|---|---|---|---|---|
| Before | 158 | 9 | 0 | 0 |
| After | 65 | 7 | 20 | 7 |

**Beside runaway processes it is worse than it was.** Half of 300 agents shared a core with two busy loops, through a moving storm. The first five runs after the change logged their verdicts.

| Build | Living evicted in each run | Denied |
|---|---|---|
| Before | 0; 0 | None |
| After | 0; 0; 28; 64; 183 | 4 in the last |
| And every suspect gets the shared stall while four neighbors starve ([patch](patches/slow-machines-many-starving.patch)) | 44; 43; 5; 19 | None |

The victims that we traced were silent for far longer than P8 covers. Some went from prompt turns to none for 7 to 19 s, long after their machine's onset, and got 2.5 s. The patch is for those.
The others had stated 20 s, and were condemned after 24 s. Spacing the last tries used to add seconds to that, so the first step above is the likeliest cause, and it gained little by itself.
[A patch](#the-tries-are-spaced-again) undoes it. It has not been played.

## Late answers

The lab's client for gateways in its own process gave them an attempt's whole timeout, however long it had waited to run. Over HTTP it gives what is left, and now does so here too.
That fits 19 of the 23 late answers, which were sent during the freeze. The other four fell due in it. P1 excepts time for which an agent was kept from running, but a real record does not hold that, so the checker counts them.

## What is left

- A machine whose turns are seconds apart still needs most of 20 s for its repair. It receives about ten times its calm traffic, over half of it tries, relayed tries and word from helpers.
- Word of the dead that comes late through a lagging witness can still pass for a block. One verdict in 1,600 took 19 s for that.
- Passing a query on to a keeper that has its verdict was not built. The keepers that we traced had theirs, and were vetoed by a slow neighbor's view. Ignoring such a view would deny a gateway that only this neighbor reaches.

## The tries are spaced again

The release undoes the rule that sent a lagging suspect's last tries without gaps, since it was the likeliest cause of the evictions beside runaway processes. The figures above were measured with that rule.
Without it, 81 of 346 verdicts are late in `TestMostVerdictsOnASlowMachineFallWithinAClientsPatience`. That test keeps its limits, and is marked as [an expected failure](bugs/k24-mass-rejoin-at-full-size.md).
