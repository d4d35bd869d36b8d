# Where the time goes at full size

**At 60,000 on real machines, `storm` and `loops` now keep every promise, if the machines have processor to spare. `rejoin` and a run with a real partition each break some.** This page has the table of the last storm, every other run, and what stands in the way. `fernlab merge` writes such tables as `time.md`.

## The table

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

## What stands in the way

1. **The deaths still mostly wait.** Gateways on a starved machine are heard through relays before they have said that they lag, which looks like a block, and begins a hold. [Brief holds](brief-holds.md) shortened that. Leased ones would shorten it further, and are kept as a patch.
2. **A join waits for a timer** once its place is found, since its neighbors' views are in doubt while a district returns.
3. **The hottest feeder can still collapse** while its askers lack its certificates. [A higher threshold](crowd-of-strangers.md) carried it in three runs of four. In the fourth it had 36 members, some on a machine that lost half of its CPU, and was refused for the first 35 s.
4. **A hub refuses some of its own clients** while 8,000 newcomers call on it. The three hubs were the origins of 33 of `rejoin`'s 41 violations.
5. **A center's first watch takes 18 to 52 s with certificates,** and in `rejoin` one took 135 s and the other never synced. A center lags throughout, as it takes in about 1,200 certificates a second. The simulator, where computing is free, needs 6.5 s.
6. **Four cores to a machine were not enough** in any run, and the last two changes were not played on those. The tunnel and the hosts take a third of such a machine.
7. **A datagram costs about 65 µs in the agent, against a floor of 8,** and [the profile is flat](fleet-cpu.md). The imitated links are part of that.

## The last runs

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
