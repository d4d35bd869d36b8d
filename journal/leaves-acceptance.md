# Leaves against their promises

[Leaves](leaves.md) were built, but `make verify` failed with them, some wrong answers were known, and the largest runs lacked the storm's return. This page has what the checks then showed.
All of it ran on four cores of a busy machine, which limited every count below.

## What was mended

Each bug's page has its cause and the ways that were not taken.

| Found by | Bug |
|---|---|
| A second reader | [A new disk forgot which leaves had lost its site](bugs/n-new-disk-forgets-a-lost-site.md), and [a dead leaf waited for a failed host](bugs/n-dead-leaf-waits-for-a-failed-host.md) |
| Holding the checker against L4 | [Slow leaves after their hosts' restart](bugs/n-slow-leaf-after-its-hosts-restart.md), in part |
| The search | [A lost goodbye](bugs/n-watch-misses-a-leafs-goodbye.md) and [a slow lease](bugs/n-silent-leaf-keeps-a-new-watch-stale.md) in new watches, and [demands used up by a failed host](bugs/n-failed-host-uses-up-the-demands.md) |
| Real agents | [Commands past their timeout](bugs/n-short-page-outlasts-a-timeout.md), and [long chains](bugs/n-long-chain-keeps-a-leaf-out.md) |
| Real agents | A host that had missed 100 ms of its processor refused errands as overloaded. Only its budget now counts |
| Real agents | For up to 40 s after the hosts or the carrier failed, a client of a member and a leaf gave no denial, since the leaf might yet find more. A leaf whose requests go unanswered for 3.5 s now warns `isolated` |
| Real agents | A late datagram of an earlier run displaced a leaf for 20 s. The leaf now sees the answer to that, and renews |
| Arithmetic | A leaf that nobody answers tried all eight hosts each time, at 2.24 MB a day. Once it has slowed down it tries them in turn, at under 0.8 |

## The search

`fernlab chaos --shapes leaves`, on fresh seeds. Its checker no longer excuses a lost disk or a host's failure, and gives a long keep-alive more than 30 s only after a host has lost its disk or has had junk.

| Seeds | Runs | Failed |
|---|---|---|
| From 510000 | 452 | 510184: junk added nine ids to a roster of 18, the census took that for the fleet's size, and two pauses then marked all answers. That is the members' own mark |
| From 520000 | 599 | None. Two that were starved of processor were reported as hung, and the one that was replayed passed |
| From 530000, with certificates | 213 | 530092 was the failed host's demands. 530163 was the checker: a leaf that has lost both sites looks dead, so its holder rightly takes back its word. Five were reported as hung, and not replayed |
| From 560000, with certificates | 1,000 | 560159 was a slip in that change of the checker, and passes since |
| From 580000 | At least 1,601 | 581382: a slow leaf was cut off for all four calls of its restarted hosts. They now go on, and the seed passes |

## On real agents

`verify --gateways 30 --leaves N`, up to three runs at once beside the simulator.

| Leaves, seed | Phases | Result |
|---|---|---|
| 200, 7301, first mend | Leaf storm, NAT, site off | 7 violations: one command of 19.7 s, and six refusals by a host that had lagged |
| 200, 7301, both mended | The same | None in 100,374 attempts. Survivors were streamed within 1.73 s, silent leaves denied within 38.9 s, and goodbyes within 0.64 s |
| 120, 7303 | Costs | None. 13.1 MB a month behind NAT, against MQTT's 21.6 |
| 60, 7304, certificates | Theft, crowd, sites apart, carrier | 7: six clients of a leaf and a member, and one lookup that its own agent refused in the crowd, on full cores |
| 90, 7302, half the members on 0.6.1 | Leaf storm, site off, hosts off, hosts frozen | 10: six such clients, two answers 0.3 s late, and two refusals of 10 s as the hosts returned. Other jobs starved its agents then, and the simulator did not show those refusals |
| 60, 7305, half on 0.6.1, with the leaf's `isolated` | Hosts off | None in 43,387 attempts |

None of them had a wrong answer, an unmarked denial or a forbidden mark.

## At 100,000

`leaves-outages` with seed 1 has 81,521 leaves at 16 hosts, a fleet key, and `max_age` zero. It took 141 CPU-minutes and 9 GB, and three more to judge.
**It was stopped for lack of time at 286 s of 370.** That holds the storm, its return, the loss of a site, the carrier's outage, and the return of three of its four waves, the last for only 6 s.
The build lacked the last four mends, which concern certificates, slow leaves, late datagrams and a leaf's warning.

There was no violation in 9.4 million requests. 2.7 million gave up with an excuse, 2.5 million of them since their origin or target had a fault, such as the carrier's. Whole feeders were never refused.
All 860,000 denials of running leaves were marked. The busiest round of a host had 3,603 datagrams of its 4,096. The storm's own wait for survivors was not taken apart from the carrier's.

The audit of each member's list of leaves was a ninth of a run at 8,000, and grows with the square. It is now one tight loop, whose gain was not measured.

## A host's core, and the waits

`BenchmarkAHost` has 4,000 leaves on loopback under field load. In one run a host used 18% of a core, which is 22,000 leaves a core. System calls were 35% of that, and the look-up and check of leases 11%.
So its budget runs out long before its core, and the processor was left alone.

The waits are far above the link's: 53 ms for a lookup and 157 ms for a feeder, at the median. A popular leaf is called every 200 ms at most, and L1 needs a call that began after the request.
These are simulated medians in ms, for `leaves-site` at 1,000 gateways on field links and seeds 11 to 13. A lookup through a host takes two round trips, or about 170 ms.

| Build | Lookups | Whole feeders | MB a month a leaf |
|---|---|---|---|
| Before | 189, 205, 185 | 317, 364, 317 | 619, 690, 647 |
| A leaf asks the site that is asked first for its target | 182, 197, 181 | 323, 363, 324 | 620, 688, 646 |
| And [four calls may come at once](patches/leaves-ring-bursts.patch) | 178, 180, 178 | 282, 327, 281 | 633, 709, 661 |

The first is kept. It saves half of a leaf's lookups of another a trip between the sites. The feeders' p99 at the site's loss was worse with it: 2.45, 2.02 and 2.36 s, against 1.68, 1.95 and 1.57. That was not traced.
The second costs leaves 2 to 3% more data, and has not run at full size, so it is only a patch.

## The last checks

These shared 32 cores with eight other jobs, at a load of 200 to 600.

| Found by | Bug |
|---|---|
| The checker's excuse | [Slow leaves after the loss of both sites' disks](bugs/n-slow-leaf-after-its-hosts-restart.md). Three neighbors of each host now remember them |
| The search, once that excuse was narrowed | Seed 700597: both hosts failed 0.1 s after a leaf had moved. It now renews early after a move |
| An earlier trial | [A goodbye dated late](bugs/n-goodbye-dated-late.md), and [one that waits for a crashed run](bugs/n-goodbye-after-a-crash-and-a-move.md), which is a limit |
| The independent check | [A revoked certificate at a reload](bugs/n-leaf-reloads-a-revoked-certificate.md). The manual also said that a new watch has just heard each leaf, which it has not |

A proof was sought for the first, and there is none, since members could remember. Paging the addresses out in messages of their own was weighed on paper. A private register needed no new message.

### The search

| Build | Seeds | Runs | Failed |
|---|---|---|---|
| Before the early renewal after a move | From 700000, 710000 and 720000 | About 1,300 | 700597. Eight that were starved of processor were reported as hung, and not replayed |
| With it | From 730000, a quarter with certificates | 3,000 | 730437 and 732896, below. Seventeen were starved and reported as hung, and passed when replayed |
| The last, with the members' later changes | From 751000, and from 750000 with certificates | 3,000 | 750254, 750318 and 752072 |

- **730437** is 310372 of [an earlier search](leaves-load.md#what-the-searches-found) again. With one site paused, a carrier lost about four leaves in five. Two were denied unmarked 16 s later, when under half were overdue. They could reach no site, so L2 does not cover them, and [the proof](bugs/n-carrier-loses-some-leaves.md) does. But the checker demands the mark at once where three quarters are lost, and it was left so.
- **750318** is the same: 107 of 140 leaves were lost, and one lookup was denied unmarked 18 s later.
- **750254** had one needless mark on a leaf's complete range, 3 s after two of 15 members had woken from a pause. It was not traced.
- **732896** seems to be 510184 again. After junk in three of nine members, and with a fourth off, the members marked their answers until it returned, 207 s after the junk. It was not traced further, and that seed passes on the last build.
- **752072** is like the earlier 60305. A leaf on a cellular link could not hear one site, and had a right denial after 3.9 s, where the checker allows 3. Its other lookups of that id took 1.6 s. The lost datagrams were not traced.

A run takes 3 s of CPU, and the profile is flat.

### The design's ten tests

All had 30 members, 4 hosts and 200 leaves. But for the last, up to three runs shared four cores with the search, so those were full for most of the time.
**No run had a wrong answer or an unmarked denial. Each phase passed in some run, but no whole run did.**

| Run | Phases with no violation | Violations |
|---|---|---|
| Seed 7312, costs | All. [The manual](../docs/leaves.md#measured-costs) has the figures | None |
| 7311, certificates, 386,296 attempts | Leaf storm, NAT, sites apart, site off, hosts off, hosts frozen, carrier | 756 late answers and refusals, nearly all in 25 s in which other tests starved the agents. The hosts had stalled, so 348 denials were marked until 240 s later. 2,027 refusals as overloaded in the crowd |
| 7311 again, with the search stopped for the crowd | Theft, leaf storm, crowd | Two answers of one host, up to 1.8 s late, as the 200 leaves' processes started |
| 7313, half of the members on 0.6.1, 214,718 attempts | Leaf storm, NAT, sites apart, site off, hosts off | One answer 0.4 s late as the leaves started, and four 0.3 s late at one moment of the carrier's phase |
| 7313 again, on the last build and free cores, 107,208 attempts | Crowd, carrier | None |

The check runs its agents at a niceness of 15, so nearly anything else on their cores starves them. That was corrected after the first six minutes of the second run.

### With no host

A build that panics where it would make the layers for leaves played the scoreboard's eleven storms at 100 gateways, and 32 runs of its searches, with seed 73. Each figure equaled the ordinary build's.

### At 100,000

`leaves-outages` ran to its end at last, with seed 73, 82,030 leaves at 16 hosts, a fleet key, and `max_age` zero. **There was no violation in 12.3 million requests.**
It took 191 CPU-minutes, 9 GB and 108 minutes. The build lacked that day's later changes to the members' rule, and the early renewal after a move.

| Phase | Requests | Gave up | Marked denials of a running gateway |
|---|---|---|---|
| Storm, 60 s | 2.0 million | 100,707, none of them for a live id | 0 |
| Its return, 30 s | 1.0 million | 0 | 0 |
| A site lost, 60 s | 2.0 million | 9,239. That includes those which ran into the carrier's outage | 0 |
| The carrier lost, 60 s | 2.0 million | 1.7 million | 220,201 |
| It returns in four waves, 150 s | 5.0 million | 1.1 million | 759,331 |

In the storm, a damaged feeder's survivors were streamed within 1.25 s at p99, and 1.37 s in the worst 10 s. The busiest round of a host had 3,607 datagrams of its 4,096.

## What is left

- Neither search of 3,000 was clean. For seeds 730437 and 750318, either the checker's demand at three quarters goes, with a second reader's word, or hosts must tell such a loss sooner.
- Nothing at 100,000 has had certificates, or the 275 s in which marks must end. Give that run cores of its own: each step waits for its slowest worker.
- `make verify-leaves` has not run whole on quiet cores.
- A host warns `older_members` only while one of its own neighbors is older. All four did beside 0.6.1, and none in a fleet of one release, but no test asserts it.
- [Both sites' disks and their neighbors' memory](bugs/n-slow-leaf-after-its-hosts-restart.md), lost together, still leave a slow leaf out of reach until its next keep-alive. The neighbors' copies have run only in the simulator, with at most 280 leaves.
- The census's false mark of seeds 510184 and 732896. It raises a counted size to the roster's if that is up to half more.
- The members' refusals as hosts return beside 0.6.1 showed in one run of three, and were not traced.
