# Beside the alternatives

**Problem.** The last comparison had fernmoor on a busier machine than the others, and no time from a kill to a definite answer.

**What was run.** `compare/` on an otherwise idle 32-core VM, each system on 8 cores of its own. All eight ran four at a time, with fernmoor at `d4c91b0`.
That was a mistake: cores that are pinned apart still share caches and hardware threads, and memberlist LAN fell behind and never caught up. So it, fernmoor (`6943fc5`) and both etcds
ran again ten minutes later, two at a time. The manual and `results.jsonl` have the second run where there is one.

| System | Run | Calm p99, ms | Lookups per CPU-s | Idle bytes/s | Kill: living p99, ms | Kill to definite: median, last of 100, s |
|---|---|---|---|---|---|---|
| fernmoor | first | 0.67 | 8,904 | 78 | 6.6 | 2.19, 2.59 |
| | second | 0.63 | 9,567 | 79 | 3.5 | 1.99, 2.21 |
| etcd, 2 s lease | first | 3.1 | 1,577 | 851 | 2.7 | 2.08, 2.18 |
| | second | 2.5 | 1,870 | 849 | 2.4 | 2.04, 2.07 |
| etcd, 10 s lease | first | 2.3 | 1,722 | 255 | 2.7 | 8.7, 10.3 |
| | second | 2.4 | 1,977 | 255 | 2.5 | 8.3, 10.4 |
| memberlist LAN | first | 1,292 | 247,700 | 11,020 | 0.24 | 13.2, 19.3 |
| | second | 0.08 | 1,735,000 | 141 | 0.22 | 12.9, 20.6 |
| memberlist WAN | first | 4.6 | 509,300 | 43 | 6.7 | 104, 157 |
| discv5 | first | 20 | 49 | 90 | 2,801 | 6 were told in 3 minutes |
| discv5 tuned | first | 25 | 36 | 183 | 2,802 | 7 were told |
| libp2p | first | 16 | 21 | 2,750 | 10,110 | 48, 140 |

Run alone for the last release, the others did better on CPU: etcd 3,420 lookups per CPU-second with a calm p99 of 1.1 ms, discv5 tuned 74, libp2p 48, and memberlist WAN 777,000 with 0.009 ms.
Whether the neighbors or the host made that difference is not known. fernmoor had 11,300 then, on 4 threads. So its lead over etcd in lookups per CPU-second is between 2.8 and 4.8 times.

**Where fernmoor is not twice as good.**

- From a kill to a definite answer it ties with etcd on its shortest lease. A fade may last 1.5 s, so no denial can come much before 2 s. For that etcd sends eleven times the idle bytes, and returns the dead as live meanwhile.
- Lookups of the living after the kill: etcd's p99 is 2.4 ms against 3.5, as no fault touches its servers.
- A memberlist lookup reads a local map, and takes a fortieth of the time. Its WAN preset also idles on about half the bytes, and its LAN preset and default discv5 on under twice ours.
