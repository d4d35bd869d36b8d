# How far a datagram is from its floor of CPU

**Problem.** A repair among 60,000 [needed about 400 cores](full-size.md), at 50 µs a datagram. Lookups for a CPU-second had fallen by a third since 0.5.0.

All figures are from three cores of an AMD EPYC virtual machine that others kept full, and whose host at times withheld a fifth. Builds ran side by side, once, unless more runs are given.

## The floor

| Part | µs | Measured by |
|---|---|---|
| Sending and receiving on loopback | 6.4 | `BenchmarkDatagram` |
| Sealing and opening | 0.9 | `BenchmarkSeal` |
| Coding a message both ways | 0.35 | `BenchmarkEncode`, `BenchmarkDecode` |
| Reading a gateway (9 kB) and 46 neighbors (18 kB), if the misses overlap | 2.2 | 400 adjacent lines of a cold gigabyte. One line alone takes 0.23 |
| **On a core that never sleeps** | **10** | |
| Waking a process of its own, in all | 71 | `BenchmarkFrequentWakeUp` |

The simulator has no system calls, so its floor is 3.5 µs. It took 25 in `rejoin` at 8,000, and 31 at 24,000. No function had 4% to itself.

## What was kept

The first five leave a simulated record the same, byte for byte.

| Change | Gain by itself |
|---|---|
| A driver reads a gateway and its neighbors into the cache before a turn (`warm`) | `calm` at 4,800: 62.3 CPU-seconds, 59.5 with the gateway alone, and 58.6 with both |
| The count keeps up its chance, and lists who notices a gateway without a branch | None that can be shown: `BenchmarkCountBeyond` takes 92 to 96 µs, against 96 to 156. It was taken out again, and is [a patch](patches/cpu-floor-count.patch) |
| Gateways of a process share what a bulletin makes of the roster | Not timed apart. It was 4% of `rejoin` at 24,000, and a third of all that was allocated |
| A joiner skips the rule while its table stays the same | Not timed apart. It was 4% of `storm` at 8,000, and left the profile |
| Integers read by the word, an audit that warms its hints, and no scan for relays without a path | Not timed apart |
| *Those five together* | `storm` at 2,000: 34.3 to 30.5 CPU-seconds |
| A loop sleeps in Go's scheduler | `storm` at 400, 200 to a process: 0.140 to 0.121% of a core each |
| A roster file is parsed without regrowing. The lab samples counters without a status, which counted the fleet | Not timed. They were 1.5% of a returning machine, and 1.2% of all |

**We guessed that warming would give a third.** Earlier pages blame cache misses for most of a large run. With them gone from the gateway and its neighbors, 6% was saved.
The rest is many short passes: a turn of repair reads all neighbors about a dozen times.

**Go's profiler does not see its monitor thread.** `perf` put 9% of all `fernlab bench` there, because loops waited in an ordinary system call.
[Letting the scheduler watch the set](loops.md) had lost before, since each datagram for a busy loop woke an idle thread. A second set that rings once avoids that.

## Resting

An agent whose timers are late rests between visits, and so wakes less often as its core fills. These are runs of `storm`, with all agents and the lab on one core.

| Longest rest | None | 20 ms | 40 ms |
|---|---|---|---|
| 240 agents: CPU-seconds | 49.6, 50.3, 47.6 | 47.3, 48.8, 46.6 | 45.5, 45.8, 45.8 |
| Storm p99, s | 2.9, 2.9, 3.2 | 2.9, 2.9, 3.2 | 3.2, 3.3, 3.1 |
| Live p99, ms | 1,070, 567, 434 | 499, 574, 504 | 391, 367, 506 |
| Join p99, s | 8.8, 10.2, 8.8 | 14.2, 8.7, 7.5 | 6.6, 6.6, 8.0 |
| 420 agents: gave up | 223, 203 | 96, 148 | 92, 82 |
| Violations | 36, 23 | 7, 10 | 3, 3 |

Nobody was denied. Builds and tests shared the cores of the runs at 420. We took 40 ms: it costs a nearly full core a quarter of a second in a storm, and helps most where it is overloaded.
A gateway with more than the default budget never rests, since its own clients may be what fills the core.

## What was not kept

| Idea | Result | Why not |
|---|---|---|
| Paced repair sends several datagrams in a turn, and all keepers look again together ([patch](patches/cpu-floor-timers.patch)) | Timers in `storm` at 1,000 fell from 236,000 to 189,000, and then 172,000. The scoreboard was level at 300, as was `mixed-storm` at 1,000 | It changes every run's luck, and four seeded tests then failed. Two showed faults that were there without it. The others were not traced: `TestJunkPassesForWordOfASilentSeed...` and `TestTheSmallestBudgetIsRepaired...` |
| A loop makes one pass in a millisecond at most ([patch](patches/cpu-floor-passes.patch)) | `calm` with 900 on a core: 0.059 to 0.055% each, and 4 ms more for a lookup | A full loop gathers its work already |
| Warming the node around the core too | 0.056% against that 0.055 | No gain |
| Warming neighbors only in a turn of repair | 30.9 against 30.5 CPU-seconds | No gain |
| `sendmmsg` | Not built | Each gateway has its own socket, and a modeled link lets its datagrams out one at a time |
| Counting the fleet only after several hints have changed | Not built | It would save about 4%, but marks rest on that count |

## Why lookups had become dearer

Among 1,000 in one process, 0.5.0 gave 8,529 to 9,410 for a CPU-second, and 17560659 gave 6,620 to 6,894. Both sent 3.3 to 3.6 datagrams for each, so no message had been added.
The profiles have the same shape. The largest single rise is `PaceOf`, from 2 to 4%: each answer now says whether it welcomes calls, which reads all neighbors. System calls took a tenth longer too, so some of the gap is noise.

## Where it stands

**`rejoin` at 60,000** (ee46ad7f, seed 48001) took 4,180 CPU-seconds and 12 GiB in the simulator, with the checker and the profiler. All promises held. That is 34 µs for each of 122 million datagrams, or ten times the floor.
The build before these changes was not run at that size. Warming is 15% of the profile, counting the fleet 14%, repair 15% and the audit, with its count, 9%. So count less often next, and read fewer lines of each neighbor.

**`fernlab bench --mixed=false --gateways 150`,** on three seeds. Three cores do not hold the usual 1,000.

| | 0.4.0 | 024e033d | Ratio |
|---|---|---|---|
| CPU-seconds | 48.2, 48.0, 50.2 | 52.3, 52.5, 54.3 | 1.09 |
| Lookups for a CPU-second | 7,569, 8,485, 8,378 | 5,068, 5,436, 5,314 | 0.65 |

So it misses the target of 1.0, and **lookups are still dearer.** The protocol is about a ninth of that benchmark's CPU. Most is waking, three times for each datagram on a modeled link.

## Lookups for a CPU-second

The standing benchmark's figure fell from 8,630 on 0.5.0 to 6,689. Among 1,000 on three busy cores, 0.5.0 gave 8,750 to 9,230, and this build 6,530 to 7,790, from 10 s after the join.
Part of that is the start's tail: in one run a window of 50,000 lookups had 254,000 datagrams at first, and 164,000 once calm, as on 0.5.0. Calm windows gave 7,680 and 8,560.
The profile is flat, with 35% in system calls and 13% in warming. Without warming calm windows gave 8,150 and 8,250, with the gateway alone 8,470 and 8,590, and with its hints too 7,520 and 7,670. Nothing was changed.
