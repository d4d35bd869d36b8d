# Where the time goes at full size

**At 60,000 on real machines of four cores, a storm now gives up one request in 1,900, where it gave up one in 65. But its dead still wait about 8 s, and no storm there has kept every promise.**
This page has the table before and after, every run, and what stands in the way. `fernlab merge` writes such tables as `time.md`.

## The table

Both runs are `storm`, seed 66101, with certificates, two watching centers and 20,000 requests a second: 12,000 gateways lose power, and return 20 s later. Each cell has eeb0b438, and then **b928a7f2**.
Each was played once, on 250 virtual machines of 4 cores with 240 gateways in one process on each, and one more for each center. The agents imitated the field links, and counted their messages. The later build gives a process one more thread.
The two had different hosts. Those withheld 6 and 7% of all CPU, a third or more from five machines, and half from the worst. Processors differ more than twofold, and the first run's slowest was far slower than the second's. Traffic passes a tunnel on the same cores.

| | The deaths | The return |
|---|---|---|
| **It took** | Over 20 s; **12.8 s** for 90% of the machines | A join took 11.0; **6.6 s** at the median, and 18.5; **12.7 s** at p99 |
| **The limit** | 2.5 s | 1.2 s |
| How that is counted | P8 needs 2.2 s of silence. Then 90 datagrams for each survivor take 0.3 s of its budget, and all together under 0.1 s of the cores, at 8.4 µs each | Each returner checks two signatures and makes one for each of 46 neighbors, and handles 300 datagrams: 12.5 ms, or 0.75 s of four cores. Its round trips take 0.44 s |
| Last verdict on a machine: half, 90%, last | 8.2, 15.4, never; **5.3, 9.9, 16.2 s** | |
| Last change of a table: half, 90%, last | 18.3, never, never; **8.7, 12.8, 18.2 s** | 8.5, 19.4, never; **5.6, 9.7, 18.7 s** |
| Last join: half, 90%, last | | 19.1, never, never; **12.6, 13.8, 16.4 s** |
| The long tail | **5.4 s** | **2.6 s** |
| **Cores until the 90%, in percent** | | |
| Computing | 34; **31** | 28; **19** |
| In the kernel, mostly sending and receiving | 9; **9** | 8; **6** |
| The tunnel and other processes | 21; **23** | 17; **15** |
| Withheld by the host | 7; **7** | 6; **6** |
| On disk | 1; **0** | 1; **1** |
| Waiting | 28; **29** | 41; **54** |
| **For what** | Keepers were held until 9 s, and shadowed until 12 s. **Now they have their own trials until 4 s, and are then shadowed or held until 9 s** | **Not counted for joins** |
| **Why the last were last** | One slow machine never caught up. **Now the last five lost under 10% of their CPU. Four had 2,200 to 5,300 changes of tables, against 400 at the median, and lie at the district's edges** | **Four of the last five were returning machines, of which one lost half of its CPU** |

*Never* means not by the phase's end, after 20 s.

| In the whole run | Typical | Slowest 1%, in the worst 10 s | Gave up |
|---|---|---|---|
| Any request | 0.24; **0.21 s** | Over 10; **8.6 s** | 14,766; **509** |
| A lookup of a live id | 0.20; **0.20 s** | 8.9; **1.5 s** | 3,690; **0** |
| Of a dead id | 1.6; **1.2 s** | Over 10 in both | 7,060; **336** |
| A whole feeder | 0.54; **0.59 s** | Over 10; **4.5 s** | 1,382; **3** |
| A damaged feeder | 5.8; **1.9 s** | Over 10 in both | 2,474; **169** |

## Each run on this rig

All have attempts of 3 s, and began at rest, but for one slow machine in the first. With the rehearsals and two small clusters, they cost 884 core-hours. Runs with one letter shared their hosts.
**No change was played by itself at this size,** and the hosts matter: the two storms of cluster C differ threefold, and the better one has fewer rules. The pages of [the changes](#what-was-changed) have each one's own gain, on smaller rigs.

| Build, cluster | Run | Gave up | Storm p99, s | Joins: median, s | Centers synced, s | False denials | Living evicted | Broken |
|---|---|---|---|---|---|---|---|---|
| eeb0b438, A | `storm` 66101 | 14,766 of 961,000 | 10 | 11.0 | Never | 40 | 965 | P1, P8, P9 |
| | `rejoin` 66102 | 60,559 of 2,962,000 | 10 | 9.7 | 20, and never | 84 | 814 | P1, P8, P9 |
| 3d4a3d5d, B | `storm` 66101 | 7,623 | 10 | 8.0 | Never | 0 | 1,940 | P1, P9 |
| | `rejoin` 66102 | 306 | 1.8 | 7.5 | 21 | 9 | 1,073 | P1, P8, P9 |
| 22ff1c11, C | `storm` 66101 | 1,521 | 9.1 | 6.8 | 8 | 0 | 229 | P1 (1), P9 (72) |
| | `faultless` 66105, with a real partition and power loss | 14,972 of 3,426,000 | 10 | 16.2 | 10 | 0 | 32 | P1 (22), P4 (165), P9 (6,294) |
| b928a7f2, C | `storm` 66101 | 509 | 8.6 | 6.6 | 9 | 0 | 131 | P1 (9), P9 (2) |
| | `rejoin` 66102 | 8 | 1.3 | 8.2 | 11 | 0 | 0 | P9 (1) |
| | `loops` 66106 | 0 of 1,149,000 | 1.4 | | 13 | 0 | 0 | None |

One more storm on b928a7f2 was spoiled, since its files reached the machines after its warm-up should have begun. Its record was not read. The seeds of `storm` and `rejoin` guided the work.
The false denials that the reports quote were of gateways on starved machines. They were not traced one by one. The last `rejoin` also denied 44 requests about gateways that had not been acknowledged.
A first start settled after 75 s or more in the first run, and within 37 to 49 s in the last three.
The simulator was not played at this size: with certificates, and beside other work, it had warmed up for 6 s after 17 minutes.

**The partition** cut 84 machines, with 20,160 gateways, off for 30 s. The two overlays were exact after 16.1 s.
**The heal was not whole.** The tunnel stayed broken between two machines and about half of the other side, for at least 45 s more. The lab's own probes show that, and so did the cluster's status. So the fleet was not exact after the heal, and the power loss of 42 machines came during that block.
All of their 10,080 gateways came back, and the fleet was exact 34 s later. One denial fell within the repair after the heal, which P8 excuses. It was not traced, and we did not separate the refusals that the broken tunnel explains. **So a clean partition has not been shown on this code.**

## What was changed

| Cause | Page |
|---|---|
| A starved machine held every death, and each word of it counted the fleet | [The starved machine](bugs/s-starved-machine-holds-every-death.md) |
| The most popular feeder's load grew with its crowd | [A feeder's cost](feeder-cost.md) |
| Gateways with clients starved the others of their process | [Fair turns](fair-turns.md) |
| A slow machine sent a first start into gossip | [The first start](first-start.md) |
| A center overflowed its socket, and called each gateway twice | [The wide watch](wide-watch.md) |
| The scheduler, and signatures that a process checked many times | [Naps](naps.md), and [joins under lag](joins-under-lag.md) |

## What stands in the way

1. **Any laggard makes the dead wait 7.5 s.** It may be a blocked district's only way, and P8 covers that. A storm's first seconds make the slowest machines lag, so in the run on 22ff1c11 no hold began, and yet keepers were shadowed until 8 s after the deaths.
   A shorter wait has denied the living. The laggard would have to say, in its first turn, whether any of its silent neighbors has spoken. That was not built.
2. **A slight lag still begins holds and alarms in the whole fleet.** [The rules against that](patches/slight-lag-excuses.patch) denied districts that stutter behind a block, and were taken out.
3. **The deaths take five to seven times the calm's messages, and fill the machines for about 8 s.** A full machine sends about 20,000 datagrams a second, of whose cost a third is the tunnel's. The alarm has every survivor probe all its neighbors, and word of hidden gateways rides on nearly every Sync.
4. **A datagram costs 86 µs at the storm's peak, against 108 before and a floor of 8.** That is the agents' time and the kernel's over all that was sent, with requests and the imitated links.
5. **A process that dies while it is overrun is denied after 20 s.**
6. **A join waits for a timer** of about 3 s, and a mass rejoin changes 1.9 million neighbors where 1.0 are needed. That was 1.3 million before all three hubs answered each newcomer.
7. **A center sees a storm's deaths after 10 s** at the median, and 15 s at p99.

## An earlier table, on eight cores

The run is `storm`, seed 55201, at d8bd5da5, with certificates, two watching centers and 20,000 requests a second: 12,000 gateways lose power, and return 20 s later.
It was played once, on 250 virtual machines of 8 cores with 240 gateways in one process each, and one more for each center. The agents imitated the field links.
Processors vary by up to a factor of two, and traffic passes a tunnel on the same cores. The hosts withheld 8% of all CPU, a third or more from 11 machines, and 63% from the worst. No request gave up.

| | The deaths | The return |
|---|---|---|
| **It took** | 6.9 s for 90% of the machines | 10.8 s until 90% of the returning machines had all their joins. A join took 6.1 s at the median, and 9.4 s at p99 |
| **The limit** | 2.5 s | 1.2 s |
| How that is counted | P8 needs 2.2 s of silence. Then 90 datagrams for each survivor take 0.3 s of its budget, and all together under 0.1 s of the cores, at 8.4 µs each | Each returner checks two signatures and makes one for each of 46 neighbors, and handles 300 datagrams: 12.5 ms, or 0.75 s of four cores. Its round trips take 0.44 s |
| Last verdict on a machine: half; 90%; last | 4.9; 6.0; 8.4 s | |
| Last change of a table: half; 90%; last | 4.9; 6.9; 19.7 s | 4.4; 6.8; 8.7 s |
| Last join: half; 90%; last | | 9.6; 10.8; 13.5 s |
| The long tail | 12.8 s, for one machine. The next was done at 12.5 s | 2.7 s |
| **Cores until the 90%, in percent** | | |
| Computing | 15 | 12 |
| In the kernel, mostly sending and receiving | 6 | 5 |
| The tunnel and other processes | 11 | 9 |
| Withheld by the host | 10 | 8 |
| On disk | 1 | 1 |
| Waiting | 57 | 65 |
| **For what** | This build counted nothing. In the run before, most judgments found the dead held | In the run before, a joiner first waited for its neighbors to hold it, and then about as long for a timer |
| **Why the last were last** | Two of the last five lost over a third of their CPU. The very last was not traced | They changed 23 to 28 times as many tables as the median, and three of five lost a quarter of their CPU or more |

| In the whole run | Typical | Slowest 1%, in the worst 10 s |
|---|---|---|
| Any request | 0.20 s | 3.8 s |
| A lookup of a live id | 0.18 s | 0.80 s |
| Of a dead id | 0.37 s | 4.5 s |
| A whole feeder | 0.42 s | 2.1 s |
| A damaged feeder | 0.93 s | 5.9 s |

## The runs of the preview

Each was played once, with attempts of 3 s, certificates and two centers, in a fleet that had mostly settled. With those on one core, they cost 922 core-hours. The first three counted their messages.

| Build | Cores a machine | Run | Gave up | Storm p99, s | Joins: median, s | False denials | Broken |
|---|---|---|---|---|---|---|---|
| e2010fdb, each center in its own process | 4 | `storm` 55105 | 35,427 of 958,000 | 10 | 22.2 | 0 | P1, P9 |
| And [four tellers of a veto](slow-hosts.md#the-return) | 4 | The same | 44,558 | 10 | 22.1 | 1 | P1, P8, P9 |
| In place of that: lagging joiners pass no veto on, leased holds, and a machine for each center | 4 | The same | 10,780 | 10 | 9.6 | 0 | P1, P9 |
| d8bd5da5: brief holds with no lease, and a higher threshold for collectors | 8 | `storm` 55201 | 0 of 963,000 | 3.8 | 6.1 | 0 | None |
| | 8 | `rejoin` 55202 | 66 of 2,951,000 | 1.3 | 6.8 | 0 | P9 (41) |
| | 8 | `loops` 55203 | 0 of 1,150,000 | 1.2 | | 0 | None |
| | 8 | `faultless` 55204, with a real partition and power loss | 6,703 of 3,239,000 | 10 | | 0 | P4 (5,902), P9 (94) |

The last four have other seeds and twice the cores, so they do not show what the code alone gained. In the second run, 28 machines had not settled.
The first run denied running gateways 17,674 times, the second 12 and `rejoin` 37. Those are no false denials, since the joins had not been acknowledged, but they had had time enough.
In `rejoin`, 43 gateways still held temporary pointers at the end, which misses a target.

**The partition** cut 83 machines, with 19,920 gateways, off from the rest for 30 s. The two overlays were exact after 14.2 s, and the healed one after 1.9 s. Two lookups of running gateways were denied while that repair lasted, which P8 excuses.
Of the run's violations, the report lists 194, and 192 of those are about the hottest feeder. The six that its summary quotes were sent before the cut.

**Then 42 machines really lost power.** The rest were exact after 6.0 s. **None of the 42 came back:** their certificates, which were written three minutes before, were empty. `enroll` had never synced them, since they can be issued again. It does now, which took 5,000 enrollments from 4.3 to 8.0 s.

### On machines of one core

These are 2,160 gateways with certificates on 36 machines, which is the utility's density, with one process on each and no center. Every run kept every promise, and no request gave up.

| Run | Storm p99, s | Damaged p99 | Join p99 | Exact again after |
|---|---|---|---|---|
| `storm` 55210; 55211; 55212, at d8bd5da5 | 3.8; 3.8; 3.6 | 5.1; 4.7; 4.7 | 9.1; 8.0; 8.0 | 5.5; 5.9; 5.6 |
| `faultless` 55213, with `enroll` mended. Six machines really lost power for 28 s, and a third was later cut off for 30 s | 4.4 | 7.0 | 7.2 | 6.3 |

All six came back. Six denials fell within the repair after the heal. [An earlier release](full-size.md) had a storm p99 of 2.6 s at this density, with a fleet key and on other machines.

## Earlier runs

All had attempts of 3 s. Together they cost 505 core-hours. "Centers" runs have certificates too. No run was exact again by its deadlines, and all broke P1 (late answers) and P9.

| Build | Machines | Run | Settled before it | Gave up | False denials | Living evicted | GB |
|---|---|---|---|---|---|---|---|
| b169002c | 150 | `storm` 55101, centers | No | 80,626 of 957,000 | 2 | 1,233 | 29.3 |
| | | `storm` 55101, key | In 35 s | 81,890 of 959,000 | 0 | 121 | 18.7 |
| The same, counting | 150, 2 lost | `storm` 55101, key | No | 91,839 of 939,000 | 0 | 862 | 28.0 |
| And deaf to word of blocks | 4 lost | The same | No | 102,984 of 920,000 | 77 | 2,874 | 29.3 |
| 0.6.1 | 8 lost | The same | No | 190,662 of 823,000 | 4 | 3,287 | 36.1 |
| 89d52c1f, with [the first fixes](slow-hosts.md) | 150, 1 lost | `storm` 55102, centers | No | 71,100 of 956,000 | 31 | 1,379 | 19.9 |
| The same, counting | 8 lost | `storm` 55102, key | No | 48,464 of 902,000 | 20 | 787 | 15.6 |
| 4d56a5c7, and lag shows no wall | 250 | `storm` 55103, centers | No, after 32 s | 46,024 of 959,000 | 22 | 1,188 | 19.5 |
| | | `rejoin` 55104, centers | In 45 s | 36,508 of 2,963,000 | 0 | 576 | 34.1 |
| And few are told of a hole, counting | | `storm` 55103, centers | Not seen; calm at t=0 | 12,155 of 959,000 | 0 | 54 | 16.1 |

A machine was *lost* if it was too slow to be ready by the start, and so left the run. Its gateways are not judged, but their loss is a storm of its own. So the five runs that lost machines show little, and 0.6.1's is no fair comparison.
The last two storms differ in one rule, but also in their luck with the hosts, and each was played once. The false denials were not traced. In the first storm on 250, all are of a few adjacent feeders, where one machine lost 70% of its CPU.
In `rejoin`, 35,556 of those that gave up were feeders, and joins took 7.2 s at the median. The report also counts 289 requests as denied, which the checker does not call false. They were not examined.

**A first start of 60,000 beside slow machines often does not settle.** One slow machine stalls everybody's first roster. After 15 s all fell back to gossip, which filled the cores for a minute. A large fleet now waits longer, up to 38 s at this size. The one start on 250 machines that had time then settled in 45 s.

In the last of those storms, 90% of the machines were repaired 11.1 s after the deaths, and joins took 21.9 s at the median. Vetoes were 23 to 35% of all datagrams in the return.

## The questions

These were written before any machine was borrowed. One machine cannot answer them: the return after a storm among 60,000 takes about 400 cores at its peak, and in the simulator computing takes no time.

1. In `storm` at 60,000, with certificates and two watching centers, how long does each phase take, and do the machines compute, send or wait meanwhile? Why are the last ones last?
2. What do certificates and the centers add to the same storm with a fleet key?
3. Do `storm` and `rejoin` keep every promise there? On 0.6.0 both denied running gateways.

The rig is the smallest that [carried this before](full-size.md#on-600-cores): 150 machines of 4 cores, with 400 gateways in one process on each.

Both storms collapsed, so these followed. The simulator, with slow cores at 4,000, collapses in several ways, and cannot say which is the real one.

4. Which messages fill the machines, and which rule begins them? A build that counts both plays the same storm with a key.
5. What is left if all word of blocks is ignored, and does 0.6.1 collapse too?

After [the fixes](slow-hosts.md), on the same rig:

6. Questions 1 and 3 again.
7. Does a real partition of 20,000 from 40,000 heal, and do machines that really lose power come back, with every promise kept? One machine has neither to offer.

That cluster's fleets never came to rest before their storms, so it answered neither.

8. The same two, at the utility's own density of 60 gateways to a core: 250 machines of 4. The tunnel and the hosts take over a third of this rig's cores, and the imitated links much of the rest.

No storm there began in a settled fleet: in the best, no roster was trusted yet, which a join and a damaged feeder both need. So, on that rig again:

9. How does `storm` go once the fleet has settled, with each center in a process of its own?
10. What does it gain if each gateway gets a veto from four others, and not from all?

That showed what fills the returning machines, and that holds for lagging witnesses set the wait after the deaths. With a fix for each, and each center on a machine of its own:

11. Question 9 again.

The hottest feeder and the holds were then most of what gave up. The last runs are on the release's code, and with eight cores to a machine, since the tunnel and the hosts take a third of four:

12. Do `storm`, `rejoin` and `loops` keep their promises there? And question 7.
13. Does a storm among 2,160 gateways on 36 machines of one core, which is the utility's density?

The last runs on four cores were of an earlier release. With the fixes for [overrun processes](overrun.md) and [flanks](flanks.md), on 250 machines of 4 and one for each center:

14. Where does the time of `storm` and `rejoin` go at the utility's density, in a fleet that is at rest first? Which messages fill the machines, and what do the keepers of the dead wait for?
15. After the changes that this leads to: question 14 again, and questions 7 and 12.

That storm was held for a block beside one starved machine, whose tunnel is late too. Neither the simulator nor one machine has that. So, on twelve machines, of which one shares its cores with other work:

16. Who begins those holds, and on what evidence?

That led to fixes for the holds, the hottest feeder, the roster and the centers. Each depends on the fleet's size, so on the large rig again, while there is time to act:

17. Which of them hold there, and what is the next cause?
