# A process with more work than time

## The problem

At 60,000 on real machines, [about 1% of a storm's requests gave up](time.md), and gateways on the slowest machines were evicted or denied. A review found a loop: a slow machine is accused, the accusations overload it, and it is accused again.

## The two rigs

| Rig | Command | One run |
|---|---|---|
| The stand-in | `fernlab hosts storm --seed 21` | 4,800 simulated gateways on 20 uneven machines. 200 CPU-seconds |
| A small one | The same with `--gateways 1200 --per-machine 60 --cores 1 --worst 0.7` | 40 CPU-seconds. Seeds 21, 22, 26, 27 and 28 |
| Real sockets | `unshare -n scripts/throttle.py bin/fernlab OUT SEED 0.05` | 600 gateways in ten processes, of which one gets 5% of a core. 70 s |

`--timeline` shows each second. The first throttle went by the clock, gave its process far more than it said, and showed neither the failure nor a gain. This one goes by CPU time. At 5% it fails as the stand-in does, and at 8.5% it is near the edge.

## What a datagram costs

A real `storm` of 900 in one process filled a core of a busy machine, and sent 606,000 datagrams. That was profiled once.

| Part | µs for each datagram | The simulator, at speed 1 |
|---|---|---|
| Sending: the system call; the core's turn | 10.5; 16.7 | 20 together |
| Receiving: the system call; opening; decoding; acting | 3.6; 1.5; 1.2; 10.3 | 20 together |
| Warming a gateway for its turn | 3.5 | 5 a turn |
| **Saving sightings, and other files** | **6** | None |
| Counting the fleet, which the turn includes | 2.7 | |
| All, with requests and the imitated links | 68 | |
| Skipped unopened (`BenchmarkBacklog`, warm) | 0.8 | 2 |
| Opened and dropped; a Sync taken in, by the parts above | 3.5; 11 | 4; 12 |

So a real core has about speed 0.6, and the borrowed machines, at 200 µs, had 0.2. The stand-in's 0.11 is therefore the slow end of a large fleet, and not its middle. The model's split is right to within a third, so we left it.
It still charges nothing for disks, signatures, or a tunnel's work on a datagram that is then skipped.

## How the loop begins

It takes one second. A lag of 300 ms loses a few receipts, which raises an alarm, and that has all neighbors probed. Each gateway of the slow core then has about 180 datagrams to send and read, so its next turn comes 3 to 6 s later. Nobody has been told, so all accuse it, with 100 datagrams a second.
A gateway could tell only 24 neighbors in a turn, and each of those cost its core as much as an echo.

## Each change

These are sums over the seeds of the small rig. Rows add to the one above, unless they say otherwise.

| With `--worst 0.63`, seeds 21, 22 and 25 | Gave up | Living evicted |
|---|---|---|
| Before | 2,098 | 178 |
| **Skim:** drop strangers unopened, take in the neighbors' word, and conclude nothing from silence | 1,403 | 1 |
| **Lag makes no suspect,** and spaces the tries | 1,126 | 1 |
| **No mayday at each onset of lag, and collectors for a feeder that lags** | 419 | 1 |
| No third party's word to the starved. Left out, since alone it denies the living | 438 | 0 |

| With `--worst 0.7`, five seeds | Gave up | Living evicted | Longest wait, s |
|---|---|---|---|
| The three rows above | 3,059, and one denial | 469 | 5.9 |
| **Shorter turns:** from a lag of 0.5 s, a turn reads and sends less, down to 8 datagrams | 2,602 | 96 | 3.3 |
| The same from 0.75 s, in its place | 2,947 | 121 | 4.1 |
| Shorter turns again, after other changes to the core | 3,428 | 91 | 2.8 |
| **Two messengers announce the overrun** to all neighbors | 2,508 | 71 | 2.6 |
| And no Sync tells of it. Left out, since earlier releases need that | 2,322 | 63 | 2.6 |

One seed's figure moves by a third with the luck of a build, so differences under that show nothing.

A feeder of 30 on one slow core was asked for 250 times a second. Of 6,250 ranges, 6,237 were refused before, 6,239 with skimming, and 1,346 with collectors too.

### The whole stand-in

All changes together, with those of the same day to other parts. Each cell is one run.

| `storm` | Gave up | Living evicted | False denials | Longest wait, s |
|---|---|---|---|---|
| 4,800 on seeds 21; 22; 23, before | 3,322; 2,661; 2,743 | 119; 1; 107 | None | 3.5; 2.6; 2.9 |
| After | 1,594; 2,440; 483 | None | None | 1.8; 1.3; 1.3 |
| Half an hour of changes later, on seeds 21; 23 | 1,794; 1,050 | **14; 13** | None | |
| 9,600 on seed 1, before | 8,091 | 565 | 5 | |
| After | 1,882 | 1 | None | |

**The later build is worse.** Most of that was [word that went round](bugs/s-hidden-word-outlives-its-lease.md). It has the fixes for districts that lag or restart, runs that speak sooner, and a messenger that heeds the overrun.
Without [the last fix for a slow way](bugs/s-gateway-behind-a-slow-machine-is-denied.md) it gave up 1,987 and 992, and had 50 and 33 evictions, so that one is not the cause. In each of those two runs, they were of two gateways that had had every turn in time.

Storm p99 is still 10 s in all. `rejoin`, certificates and centers were not played.

### On real sockets

The three builds of a row ran side by side, once, on a busy machine. Each cell is requests that gave up, of about 9,600; living evicted; false denials.

| Share, seed | Before | All but shorter turns | All |
|---|---|---|---|
| 5%, 5 | 2,053; 287; 50 | 1,579; 161; 2 | 1,638; 61; 0 |
| 8.5%, 5 | 58; 4; 0 | 27; 3; 0 | 52; 0; 0 |
| 8.5%, 4 | 32; 2; 0 | 11; 0; 0 | 25; 0; 0 |

So shorter turns cost some answers near the edge, and spare evictions beyond it. We kept them. At 2.5%, with stops of seconds, all three builds collapsed alike, and denied 75 to 491.

## What lost, and wrong guesses

[One patch](patches/overrun-switches.patch) has most of these, behind switches.

| Idea | Result |
|---|---|
| Drop only queries, and read all the rest | Turns came every 6.5 s in place of 2.1, and prompt gateways evicted 67 |
| Open every datagram to choose | Every 2.4 s in place of 1.3, under a crowd of strangers |
| A gateway that lags passes on no verdict that it has adopted | 3,144 gave up, against 3,059 |
| It sends its three tries of a reported suspect in one turn | 2,671, but one seed made nearly all of that |
| Skim every backlog, and not only a stale one | 3,073, against 2,602 |
| Messengers drawn from the outer neighbors | They shared the core, and had not said so yet. One gateway was evicted 12 times. Those that have just tried again are prompt |
| A messenger only passes the word on | It had not taken that in itself, and was the last to evict |
| Announce only a lag that has recurred | The first late turn is the only one before the verdicts: 53 evictions against 5 |
| Probe any laggard only every four lags | Its verdict came up to 2 s later. Only an overrun one is spared so now, and no verdict of the detector's scenarios is later |
| A flag in the gateway for the datagram that is being skimmed | Scrambled memory left it set for good. Each call now clears it |
| Housemates share their lag (the review's) | Not redone. The announcement reaches them too, unless they are known to lag |

## What stands in the way

This list is of that day. [Fair turns](fair-turns.md) and [a feeder's cost](feeder-cost.md) go on from it.

1. **A process that dies while overrun is denied after 20 s,** which is nearly all that gives up on seed 22. Turns are now about 2 s apart, so that allowance could shrink. It was not tried, since it risks a wrong answer.
2. **A laggard drops the dead from its view 4.5 to 6.5 s after its first try,** since it needs three tries, one in each turn. Its view vetoes their denial meanwhile, which is a third of the keepers' waits.
3. **An origin on the slow core** has a third of what gives up. Its turn has no room for lookups.
4. **One false alarm costs a slow core 5 s of work.** Nothing here makes alarms rarer.
5. **With certificates, lag sends no range to collectors,** since [their proofs would cost more](crowd-of-strangers.md). A feeder's cost still grows with its crowd, as each origin calls a member to learn of the collectors.
6. **Vetoes for a turn that is awaited** are a tenth of what a slow core handles. Fewer denied the living in the review.
7. **A center's watch in a storm** was not traced.
