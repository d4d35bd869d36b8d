# Running the full fleet on separate machines

The aim was 60,000 gateways on about 250 machines, one process each, with machines really cut off, frozen and powered
down. `git show 68a61b5:docs/field-trials.md` has the figures of the last runs, and that page at commit `de585b6` those of the earlier ones. This is how they came about.

## How large a machine must be

A gateway averages well under 1% of a core, so we guessed that 4 cores would carry 240 with room to spare. The mean
was right: 0.6 cores when calm. But a repair wakes all of them in the same 4 s, and the machines of the returning
district ran flat out. Each remedy was tried on the same storm of 3,840, beside the simulator's 192 ms and 5.4 s:

| Option | Storm p99 | Exact | Busiest machine's cores |
|---|---|---|---|
| 4 cores | 805 ms | 9.5 s | 3.5 |
| 4 cores, gateways dealt in turn | 619 ms | 9.1 s | 3.5 |
| 8 cores | 359 ms | 6.6 s | 6.5 |
| 4 cores, 120 gateways to a process | 214 ms | 5.6 s | 2.8 |

Dealing gateways in turn helped less than expected: it only made every machine as busy as the worst had been.
Sharing processes cut the CPU to a third with the same protocol and sockets, and then the run matched the simulator.
So the gap was the cost of waking 240 processes in a VM, and not the network.

On 4 cores the run with real faults broke P1. The frozen machine woke, and sent 1,600 overdue requests in 0.1 s.
We did not thin those requests or widen the deadline. The same run held on 8 cores, and the manual now says so.

## 100 machines, not 250

We asked for 250 machines with 1,212 cores, and they could not be had. We then got 100 with 6 cores each. That is 2.4
cores for 240 gateways, so there was a choice between a smaller fleet and shared processes. We kept the fleet at
60,000, because its size is what the simulator had to be checked on. One storm was still played with 60,000
processes. They settled in 34 s and gave no wrong answer, but every machine was full in the storm, and P1 broke.

## What only the full size showed: seeds that never rest

The first storm broke P2, with three gateways that never let go of their temporary pointers. They were the three
seeds. A gateway whose knock on a seed goes unanswered keeps trying after it has joined, more and more slowly. With
12,000 of them, each seed was still sending its whole repair share, 235 datagrams a second, 28 s after the return.

The simulator had shown the same three holders, and passed only because all three were empty for one instant.
The verdict had been read, and the timeline had not.

The first fix (1d6cb94) answered a joined caller's knock without keeping a pointer. It was worse. Those replies were
sent first and took the whole share, so each seed kept a pile of over 1,800 pointers, and one never linked to a true
neighbor. Fleets of 1,000 showed neither fault.

In e83a9c0 a busy seed stays silent, and a joined gateway knocks far less often in a large fleet. The same storm then
drained in 9.1 s, and no gateway held a temporary pointer after that. The median join took 6.2 s, against 2.5 s
before. We did not find out why.

## Why repair is slower than simulated

The split of `partition` took 16.7 s, and 5.0 s in the simulator. We first suspected round trips measured during
the busy warm-up. The late evictions said otherwise, as they clustered by machine:

| Run | Evictions later than 7 s | On the worst machine | Cores that its host withheld, of 6 |
|---|---|---|---|
| `partition` | 2,676 of 175,990 | 971 | about 3.2 |
| `storm` | 669 of 105,045 | 548 | about 3.2 |

Both machines had been well served during the warm-up. A verdict waits for six timeouts, and a timeout follows the
gateway's own round trips, so a starved gateway is slow to evict. That is what keeps it from evicting the living.
Exactness is timed to the last of 60,000 gateways, so one such machine sets the figure.

That is not the whole cause. Both of those runs were at 95d47f5. The storm at e83a9c0 had 896 late evictions, at most 70
of them on one machine, and still took 15.8 s. That tail is not explained.

## Finding the highest rate

`overload` goes from 2 to 5 times field load in one step, so `ramp` was added. We expected the machines' CPU to give out
first. It did not: at ten times field load half the cores were idle, and nearly every request got a right answer.
Sorting the slow lookups by target showed two ids. The p99 does not rise steadily with the rate, and each step lasts
only 10 s, so part of it may be the time that those ids take to spread a load that has just grown. That was not tested.

## The last runs

A second request for 250 machines, with two cores each, was refused too. The final core, `f40d231`, ran on 100 with 4 cores, and what the sections above could not explain was gone:

| | At e83a9c0 or 95d47f5, 6 cores | At f40d231, 4 cores |
|---|---|---|
| Storm: p99, exact | 741 ms, 15.8 s | 446 ms, 7.1 s |
| Machines cut off: exact | 10.5 s (20 machines) | 4.4 s (33 machines) |
| Lookup p99 at 60,000 and 200,000 requests a second | 1.30 s, 1.99 s | 424 ms, 629 ms |
| Share of a core, a gateway | 0.11% | 0.063% |

Verdicts had come to count only the time that a gateway was awake, in place of stretching with each stall, and [the neighbors had become the deputies](hot-ids.md). The two were not tried apart
on real machines.

The schedule of real faults was started 39 s late, by our mistake. All of them fell inside the run, but the restart of 13 machines came in its last seconds and was not timed.

## The lab

Phases of outside faults began in the middle of a second, and that second was counted in two phases. They now begin on
a whole second. `faultless` grew from 90 s to three minutes, to hold three faults and six repairs.

## A thousand machines of one core

The aim was 60,000 gateways, one process each, on 1,000 machines of one core. **That run was not made.**
[Benchmarks](../docs/benchmarks.md#many-machines) has the runs that were.

### What the lab needed

| Problem | Choice |
|---|---|
| Four minutes of trace for 60,000 are 400 MB, and every machine parsed all of it | A scenario can be named in place of a folder, and each machine keeps only its own requests. It starts 60 of 60,000 in 5.4 s |
| A stretch of ids on one core takes a storm's whole flank. Dealing ids to all machines makes any cut an interleaved one | Zones: contiguous for faults, dealt in turn within. The two extremes were not tried on these machines |
| An outside fault can take half a minute to reach a large rig, and idle paths can stall | Each machine probes the others. On loopback, the share of lost probes gave a cut's moment to within 10 ms |
| An earlier schedule, started by hand, was 39 s late | The schedule is handed over at t=0 by a script. It then began 0.5 s late |

A minute of record packs to about 0.7 KB a gateway.

### Getting the machines

For an hour and a half, requests for as few as 6 machines were refused. That left time for one rehearsal, on the 14 machines
that came of 16, and none for the one on 100. The request for 978 more gave 858, and took 21 minutes where we had allowed 11 to 15.
Start-up is paid for, so that used 430 of our 500 core-hours, and the rest would have held them for under five minutes. We let all but 145 go.

The rehearsal had by then shown that 60 processes are too many for such a core. It would have been wiser to ask for 250 machines, and spend the time on several densities.

### A full core feeds on its retries

The rehearsal, at `fc43402`, had 840 gateways on the 14 machines. Calm, they used 36% of the cores. The front filled them, at about 3,000 datagrams a second each, of which
the host withheld a fifth and the network's tunnel took a sixth. The fleet then sent 2.6 to 3.8 times the simulator's bytes until the storm was over, evicted 368 living
neighbors and denied 114 requests falsely. The cut took 53 s to repair, against 3.9 s simulated. The final core did the same on 24 machines, so we ran the whole trial at a third of that density.

The lab's own probes stayed fast on the same machines (under 1% took over 100 ms), so the delay was in the agents' wait for the CPU, and not in the network.
Our guess is that hedges, retries and probes of suspects all grow with that delay, while a gateway slows down only for a full link. That has not been traced or mended.
