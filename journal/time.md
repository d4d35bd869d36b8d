# Where the time goes at full size

**The main job does not yet keep its promises at 60,000 on real machines.** This page has the table of the best run, every other run, and what stands in the way. `fernlab merge` writes such tables as `time.md`.

## The table

The run is `storm`, seed 55103, with certificates, two watching centers and 20,000 requests a second: 12,000 gateways lose power, and return 20 s later.
It was played once, on 250 virtual machines of 4 cores with 240 gateways in one process each. The agents imitated the field links. The build counted its messages, and had all the changes below.
Processors vary by up to a factor of two, and traffic passes a tunnel on the same cores. The hosts withheld 13% of all CPU, a third or more from 17 machines, and 63% from the worst.

| | The deaths | The return |
|---|---|---|
| **It took** | 11.1 s for 90% of the machines. 15 tables were still wrong at 20 s | Over 20 s, when the run ended. Joins took 21.9 s at the median and 28.0 s at p99 |
| **The limit** | 2.5 s | 1.2 s |
| How that is counted | P8 needs 2.2 s of silence. Then 90 datagrams for each survivor take 0.3 s of its budget, and all together under 0.1 s of the cores, at 8.4 µs each | Each returner checks two signatures and makes one for each of 46 neighbors, and handles 300 datagrams: 12.5 ms, or 0.75 s of its machine. Its round trips take 0.44 s |
| Last verdict on a machine: half; 90%; last | 6.7; 9.1; 19.9 s | |
| Last change of a table: half; 90%; last | 7.0; 11.1; 20.0 s | 19.2; over 20; over 20 s |
| The long tail | 9 s or more | Not reached |
| Lookup of a live id: typical; slowest 1% | 0.20; 1.3 s | 0.23; 2.8 s |
| Of a dead id | 1.3; 10 s | 0.34; 1.5 s |
| A whole feeder | 0.55; 5.6 s | 1.1; 10 s |
| A damaged feeder | 2.4; 10 s | 2.2; 10 s |
| Gave up, of 400,000 and 360,000 | 2,172 | 8,295 |
| **Cores until the 90%, in percent** | 201 machines | The 49 that return; the others |
| Computing | 26 | 42; 25 |
| In the kernel, mostly sending and receiving | 10 | 11; 9 |
| The tunnel and other processes | 20 | 24; 18 |
| Withheld by the host | 14 | 14; 13 |
| On disk | 1 | 1; 1 |
| Waiting | 29 | 8; 34 |
| **For what** | Trials that lag had lengthened, until 4 to 6 s: 1.8 million more judgments than in the calm found the dead still a neighbor. Then holds, until about 10 s: 11 million found it held | The others wait for the 49, which are full |
| **Why the last were last** | Three of the last five lost 39 to 63% of their CPU. The other two had six times the median's work | More work: each changed 35 to 50 times as many tables as the median |

Judgments were counted where a keeper is asked about an id, so popular ids weigh most. A further 1,688 requests gave up that were sent before the deaths.

## What stands in the way

1. **The deaths mostly wait.** Once any neighbor of the dead lags by 750 ms, it may be a lone bridge, so a hold begins: 24,000 did. Every survivor has a loss, so that holds the whole fleet. Among 250 machines one always lags.
   The hold would have to end when that witness has said that it too hears nothing.
2. **The return is busy, and a third of that is waste.** Returners that lag are accused, and others vouch for them. Each such veto costs the square of the degree, so vetoes were 23 to 35% of all datagrams from 2 to 18 s, and relays another 5%.
   Telling fewer, as for holds and holes, is the next step. It was not tried, since a lost veto can be a denial. Signatures are about 7% of the gateways' CPU over the whole run.
3. **The tail is the slowest machine.** Its gateways' requests are late, and its neighbors' tables keep changing.
4. **A center that shares its process with 240 gateways does not sync its watch.** None did in the storms, and one took 151 s in `rejoin`. That was not traced. The simulator, where computing is free, needs 5 s.
5. **A datagram costs about 65 µs in the agent, against a floor of 8,** and [the profile is flat](fleet-cpu.md). The imitated links are part of that, so `--real-links` on a network with real delay would show the product alone.

## Every run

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

The real partition, real power loss, `loops`, `garbage` and one-core machines were not played, since the storm had not passed.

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
