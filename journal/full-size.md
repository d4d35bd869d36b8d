# Release 0.6.0 at full size, on real sockets

## The questions

These were written before any machine was borrowed. On one machine of 32 cores, 52,000 gateways now [all join](cold-start.md), but each waits half a second for its turn, with no load at all.
So that machine cannot tell what the fleet does from what a lack of CPU does.

1. Does a cold start of 60,000 come to rest within 90 s on 320 cores? Release 0.5.0 did not within 150 s.
2. Do `storm` and `rejoin` then keep every promise under field load? On 0.5.0, 13% of `rejoin`'s requests gave up.

The rig is the one on which 0.5.0 failed: 40 machines of 8 cores, with 500 gateways to a process.

A third question came from the first two runs, in which no machine was ever more than half busy: does the same storm hold with twice the processes? One machine's record of that run was too large for the fetch, and the machines were given back before we noticed. All three runs cost 75 core-hours.

## Every run

All are of b01281b8, with attempts of 3 s. The machines are virtual, their processors vary by up to a factor of two, and their traffic passes a tunnel that uses the same cores.

| Run | Cold start, s | Gave up | Joins never acknowledged | Living evicted | Most datagrams a second | GB | Promises broken |
|---|---|---|---|---|---|---|---|
| `storm` 52101, 500 to a process | 24.5 to 31.3 | 27,546 of 960,000 | 7,856 of 12,004 | 497 | 2.7 million | 10.0 | P1 (late), P9 |
| `rejoin` 52102, 500 to a process | 32.7 | 79,040 of 2,957,000 | 215 of 8,004 | 135 | 3.0 million | 38.2 | P1 (late), P9 |
| `storm`, 250 to a process; one record was lost | 28.1 | 30,500 of 920,000 | 7,498 of 12,003 | 547 | 5.3 million | 18.3 | P1 (late), P9 |
| `storm` 52101 in the simulator | | 0 | 0 | 0 | 7.7 million | 9.2 | None |

**So the fleet starts, and on this rig it does not keep its promises through either failure.** No answer was wrong, and no real run was exact again. The gateways that the reports count as denied had not been acknowledged.
In the simulator storm p99 was 2.8 s, join p99 11.1 s, and the two repairs took 5.8 and 8.5 s. That run took 3,400 CPU-seconds and 12 GiB. `partition`, `loops` and `garbage` were not played.

## Why

**A repair needs ten to fifteen times the calm traffic.** The simulated fleet sends 0.5 million datagrams a second when calm, 5.0 million after the deaths, and 7.7 million in the return. At 50 µs each, that peak takes nearly 400 cores.

**The first two runs used three cores in eight.** A process took one loop for every 1,024 gateways, so each machine had three. Those were full, though the machines showed as half idle. A process now spreads its gateways over all its threads.
The third run had six loops, and sent twice as much, until the tunnel choked: its probes came up to 27 s late.

**It was not a few starved machines.** In the first storm, hosts withheld half the CPU of three machines. The two of those that stayed up had 1,922 and 978 requests give up, and the other survivors 440 to 940.
Of the lookups that gave up about a gateway of the fleet, 99% were about the dead district's machines. All but three of the living that were evicted had just returned.

**Nearly every verdict came 8 s late.** Hardly a table changed from 4 to 10 s after the deaths. When two neighbors begin to lag, every suspect gets 8 s more, and with 46 neighbors all over the rig nearly everyone sees two.
Meanwhile trials and retries go on, so a burst of 6 s becomes a plateau.

**What a full core sends.** We counted 2,000 gateways in `storm` on one core. In the first 5 s, a quarter of all datagrams were Syncs that neither asked nor answered, as news of lag is. From 15 s on, turns came over 2 s late, and about an eighth were neighbors being proved again.
In a mass join on one core, gossip grew from nothing to a seventh, as bulletins came late. No one kind is most of it.

## Tried: putting off only the verdicts on starved machines

Where several gateways share an IP address, that names their machine. [A patch](patches/full-size-located-lag.patch) gives the 8 s only to suspects at the address of one that lags.
We played `storm` with 2,000 gateways on ten loopback hosts, once for each cell.

| Other suspects get | One host is starved: gave up; living evicted | Two hosts share a core and stall for seconds: living evicted; denied |
|---|---|---|
| 8 s, as now | 236; 0 | 12; 0 |
| 3 s, as in the patch | 16; 0 | 56; 1 |
| Nothing | 20; 0 | 74; 1 |

It was not kept. Those stalls are beyond P8, but virtual machines do share hosts, and a denial is worse than a wait.

## On 600 cores

These questions too were written before the machines were borrowed. One machine cannot answer them, since the return's peak alone takes about 400 cores.

4. With every core in use, and a quarter as many datagrams through each tunnel, does `storm` keep its promises? If it still does not, the cause is in the protocol, and no rig cures it.
5. Do `partition` and `garbage`, which have not been played at this size, fail in some way of their own?

The smallest rig above that peak is about 600 cores. We take 150 machines of 4, with 400 gateways in one process on each.

Both runs are of 17560659, and cost 76 core-hours together. We gave the machines back before `partition`, since it would have shown the same cause.

| Run | Cold start, s | Gave up | Joins never acknowledged | Living evicted | GB | Promises broken |
|---|---|---|---|---|---|---|
| `storm` 53101 | 20.2 | 45,089 of 962,000 | 1,291 of 12,004 | 46 | 17.4 | P1 (3 late), P9 (2) |
| `garbage` 53102 | 23.3 | 873 of 1,000,000 | 0 of 4 | 6 | 23.1 | P1 (14 late) |

**So our guess was wrong: twice the cores made the storm worse, and the cause is in the protocol.** The machines were 55 to 78% busy, and live p99 stayed under 1.7 s.
The profiles show what the simulator, where computing takes no time, could not. Passing on vetoes took 15% of the gateways' CPU in `storm`, and 26% in `garbage`, though neither has a wall, and nobody dies in the second.
The tunnel took about half of each machine's CPU.

## After telling the busy from the starved

[That change](busy-or-starved.md) ends the collapse of 1,500 gateways on one core. But a veto's cost grew with the fleet, so one machine cannot say:

6. Does it end the flood among 60,000, and what is the next cause? The rig is the same, so that the runs compare.

It does. Both runs are of f0982d05, and cost 72 core-hours.

| Run | Cold start, s | Gave up | Storm p99, s | Exact again, s | Join p99, s | Living evicted | GB | Broken |
|---|---|---|---|---|---|---|---|---|
| `storm` 53101 | 29.6 | 55 of 963,000 | 3.8 | 8.3; 13.2 | 16.5 | 4 | 8.2 | P1 (4 late), two targets |
| `partition` 53103 | 30.0, and one machine later | 20 of 1,601,000 | 4.6 | 7.0; 3.2 | 1.4 | 0 | 6.8 | One target |

The late answers were all at one returning machine. Two targets were missed because about ten gateways went on getting temporary pointers, and one because a join took 19 s.

## All five scenarios

7. With cheaper repair, vetoes by testimony and the fixes for those two runs, do `storm`, `rejoin`, `partition`, `loops` and `garbage` keep every promise? The rig is the same.

Four do. Each was played once, on e11a3f11 with a new seed, and the five cost 147 core-hours. No answer was wrong.

| Run | Cold start, s | Gave up | Storm p99, s | Exact again, s | Join p99, s | Living evicted | GB | Broken |
|---|---|---|---|---|---|---|---|---|
| `storm` 53111 | 37.1 | 4,343 of 961,000 | 8.9 | Not in 20; 12.2 | 17.1 | 21 | 9.9 | P1 (50 late), P9 (16), two targets |
| `rejoin` 53112 | 19.2 | 0 of 2,979,000 | 0.8 | 1.4 | 6.4 | 0 | 15.3 | Nothing |
| `partition` 53113 | 32.3 | 0 of 1,599,000 | 4.1 | 6.6; 2.1 | 1.6 | 0 | 6.5 | Nothing |
| `loops` 53114 | 23.4 | 0 of 1,149,000 | 0.9 | 25.9 | 1.5 | 0 | 2.8 | Nothing |
| `garbage` 53115 | 31.5 | 0 of 1,000,000 | 2.9 | 36.9 | 1.7 | 0 | 7.2 | Nothing |

**The storm was far worse than the one before.** Throughout it, the hosts of two machines withheld over half their CPU, and those machines' probes came up to 5.5 s late. So tables were wrong before the storm began.
Of the requests that gave up, 98% were about gateways on those two machines, 1.2% came from there, and 0.9% were about dead gateways with a neighbor there. One popular feeder, which starved and then died, had 3,443.
So the trouble stayed nearly local, but the run failed. We did not play it again, since nothing had been mended.

In `loops` and `garbage`, the tables were right at every second sample from 6 s after the fault. We did not trace what made one wrong for a moment, 26 and 37 s after it.

## Sixty to a core

8. The utility's machines have one core and 60 gateways each, and 0.5.0 collapsed there. Does `storm` hold on such machines now, with one process on each, and with 60? A core of one large machine cannot tell, since waking a process costs far more in a small virtual one. We take 36 machines.

With one process it does, and with 60 it does not. These are all the runs, of 82ad56fb with 2,160 gateways, and they cost 4 core-hours. The agents imitated the field links themselves, which about doubles their CPU.

| Processes on a machine | Seed | Gave up | Storm p99, s | Join p99, s | Living evicted | Broken |
|---|---|---|---|---|---|---|
| 1 | 53121 | 0 | 2.65 | 5.8 | 0 | Nothing |
| 1 | 53122 | 0 | 2.60 | 5.5 | 0 | Nothing |
| 60 | 53123 | 649 of 35,000 | 10 | 17.6 | 3 | P1 (1,131 late), P9 (277), two targets |

Nobody was denied. So the utility's rig should run one process on each machine.

## Real cuts and power loss

9. Does `trial-outside` hold with 60 gateways in one process on each one-core machine, when machines are really cut off and lose their unsynced writes? One machine has no power to lose. We take 36, which also rehearses the steps for the utility's rig.

The cuts and the power loss held, but the run failed. It was `trial-outside:2160:54111` on 5aeb6939, and cost 6 core-hours.

| Gave up | Storm p99, s | Exact again, s | Living evicted | False denials | Broken |
|---|---|---|---|---|---|
| 18 of 406,774 | 4.1 | 4.2; 1.1; 3.5; 2.4 | 9 | 0 | P1 (23 late), P9 (10) |

Both promises broke when one machine froze for over a second. [Slow machines](slow-machines.md) has the causes and the fixes. The record of a machine that loses power lacks its usage notes.

## The final code

These were written before the machines were borrowed.

10. Do `storm`, `rejoin`, `partition`, `loops` and `garbage` keep every promise at 60,000 on the final code? Each is played once, with seeds 54121 to 54125, on 150 machines of 4 cores as before.
11. Does `trial-outside` hold on the utility's own rig, 1,000 one-core machines with 60 gateways each, with real cuts and power loss? It is played once, with seed 54131, unless one of those five gives a wrong answer or collapses.

**Three of the five do. `storm` and `rejoin` broke promises, and both denied living gateways.** All are of ecda2c3d, and they cost 178 core-hours.

| Run | Cold start, s | Gave up | Storm p99, s | Exact again, s | Join p99, s | Living evicted | GB | Broken |
|---|---|---|---|---|---|---|---|---|
| `storm` 54121 | 35.5, and two machines not in 42 | 11 of 956,000 | 5.4 | 9.7; 5.6 | 9.6 | 798 | 6.6 | P8 (1 false denial), P1 (1 late) |
| `rejoin` 54122 | 26.5 | 9,569 of 2,970,000 | 10 | 1.6 | 13.4 | 4,006 | 23.6 | P8 (76 false denials), P1 (6,617 late), P9 (8,404) |
| `partition` 54123 | 29.0 | 157 of 1,600,000 | 5.2 | 6.0; 2.1 | 4.4 | 0 | 6.7 | Nothing |
| `loops` 54124 | 23.5 | 0 of 1,151,000 | 1.2 | 35.5 | 1.8 | 1 | 4.7 | Nothing |
| `garbage` 54125 | 33.0 | 0 of 1,000,000 | 4.0 | 32.9 | 4.3 | 0 | 8.2 | Nothing |

**All 77 false denials were of gateways on one machine, the same in both runs.** Its host withheld up to 62% of its CPU in `storm` and 70% in `rejoin`, and its probes came up to 3.8 and 11.4 s late.
The late answers that the reports list, which are 101, all came from there too. In both runs it lagged before the main fault, and tables were never exact in the calm before it.
We did not trace whether its gateways were silent for longer than P8 covers, or where the requests that gave up came from.

The report of `rejoin` counts 418 requests as denied, of which the checker calls 76 false. We did not examine the others. Its slowest join took 75 s. In `partition`, 869 denials were excused, as the overlay was rebuilding after the heal.

**Most figures are worse than in the last five runs.** `rejoin` and `partition` then gave up nothing, and no run had a false denial. Only `storm` gave up fewer, and it evicted 798 of the living in place of 21.
The rig was starved too: six machines lost 30% or more of their CPU over the whole of `storm`, and one lost 61% over `partition`. With one run each, on other seeds and hosts, we cannot tell the rig from the code.
But [the rules for slow machines](slow-machines.md#on-real-sockets-and-what-got-worse) also evicted more of the living on one machine, so they are the first suspect.

**Question 11 is unanswered.** The final code came too late for it, and those denials would have ruled it out. `trial-outside` has been played on no more than 36 machines with this release.
