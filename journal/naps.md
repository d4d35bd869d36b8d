# Naps, a spare thread and shared checks

## The problem

At 60,000, with 240 gateways to a process of four cores, the storm and the return are [short of CPU](time.md). A datagram cost about 65 µs, against [a floor of 8 to 10](cpu-floor.md). The target is 45.
Go's profile is flat. But `perf` put a tenth of the process in Go's scheduler, and with certificates another tenth in checking what a gateway beside it had just checked.

All figures are from `storm` on four cores of a machine that others kept full. One build gave 55 to 82 µs in three sittings, so only runs side by side compare. Each is one run.

## What was kept

**A loop naps when its next alarm is under 2 ms ahead.** A wait in Go's scheduler takes about eight system calls and wakes two more threads. A nap is one call, and keeps its thread.
So the process has a thread more than it has loops, for the clients and the disk, and the loops no longer yield. A datagram may now lie unread for up to 3 ms. A lone agent has no loop, and is as before.

| 256 in a process, four builds on the same cores | µs a datagram |
|---|---|
| Before | 152 |
| A spare thread and fewer yields | 146 |
| Naps of up to 3 ms too. We took 2 ms | 135, and a live lookup's median rose from 101 to 107 ms |
| Naps of up to 10 ms, on a grain of 2 ms | 131 |

**Gateways of a process share the checks that passed.** A certificate, and a proof that needs no challenge, are the same bytes for all. Checking signatures fell from 11 or 12% of the profile to 2.6%, with all 400 in one process.
A machine of a large fleet gains only as far as its gateways have the same peers, which was not measured. The memo has 16,384 entries, about 3 MiB, and a lone agent has none. Revocations are still checked each time.

**Small things,** not timed apart. The shares are of the profile before.

| Work that is spared | Share |
|---|---|
| Each audit derived the same keys again | 0.9%, with certificates |
| A neighbor's marks of pace were compared with all hints, though it had none | 0.9% |
| Each turn read the modeled link's queues for their earliest time | 0.9% |
| A sample of the roster walked all of it | 0.6% at 60,000 |

| All together, one process on one core, in two rounds | eeb0b438 | ba9359a7 |
|---|---|---|
| 720 with a key, µs a datagram | 85, 90 | 82, 81 |
| 400 with certificates | 131, 135 | 108, 113 |
| Their joins at p99, s | 6.7, 6.4 | 5.5, 5.8 |
| 150 agents of their own on two cores, share of a core each | 0.321% | 0.320% |

The second build has other changes too. On a core that 900 overload, a build in between gave 66 and 73 µs against 74 and 75, and joins of 8.2 and 6.8 s at the median against 6.7 and 6.4.

## What was not kept

| Idea | Why not |
|---|---|
| Building with a profile (`go build -pgo`) | 73.7, 73.5, 56.5 and 58.0 µs, against 77.2, 75.4, 54.8 and 57.8. It adds a minute to a build |
| Handing datagrams over within a process | Not built. It would save the lab a fifth, and the lab would then test no socket |
| Fewer datagrams for a death | Not built. Of 827 at 2,500 gateways, about 250 are an alarm's probes and echoes, and 147 go to witnesses that are dead too. Those are the evidence for a verdict |
| Fewer for a return | [535 to 460, for 0.35 s more](joins-under-lag.md). Only a returner that lags does that |

## What stands in the way

**The target is missed.** With 900 in a process, the largest parts are now these.

| Part | Share |
|---|---|
| The core's turns: repair, answers and timers | 26% |
| The core's reading of a datagram | 18% |
| Sending, and receiving and polling, in the kernel | 15% and 6% |
| Saving files, mostly sightings | 7 to 8% |
| Warming the cache | 5.5% |
| The modeled links, which are not the product's | About 5% |
| Go's scheduler | 2% |

The same code runs about three times as fast in a benchmark, where its memory is in the cache. So fewer messages will give more than cheaper ones.
A save of sightings makes a new file and syncs twice. Writing in place would be cheaper, but needs a format that survives a torn write.
