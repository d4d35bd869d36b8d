# The runtime around the core

## The problem

One runtime has two jobs. As an agent it must fit 20 MiB and 0.1% of a core. In the lab, 15,000 of it share a
process that may hold 20,000 file descriptors, at 150 KiB each, most of which is the core's. A second, lighter
runtime for the lab would have tested nothing about the first.

All figures are from a 32-core Xeon virtual machine that others kept busy (load 30 to 160), with the first core,
which took 3.4 hops a lookup at 1,000 gateways. Compare them within a table only.

## Shape

A datagram, an alarm or a client takes the node's mutex and runs the core on the spot. An event-loop goroutine
would add a channel and a switch to each datagram; it was not built. A node has one descriptor, and at first had one goroutine.
It has one again, and the lab uses [loops](loops.md) in place of the alarm clocks below. Buffers are pooled across nodes. The allocation profile shows only the core.

The price is that callbacks and logging run under the mutex. A log reader that stalled would have frozen the
gateway, so the agent logs through a bounded queue that drops and counts.

## Socket calls

| | `net.UDPConn` (e66efd3; still used off Linux) | Direct `recvmmsg` and `sendto` (2548d9b) |
|---|---|---|
| Lookups per CPU-second, three runs side by side | 21,487; 21,880; 19,998 | 22,865; 22,642; 20,654 |
| Two earlier runs, one after the other | 23,091; 22,770 | 26,674; 22,288 |
| Longest send while 46 hosts on the subnet are dead | 157 ms | 0.12 ms, and 21 of 1,500 sends fail |

The guess was that saving the second, empty read for each datagram would be a large gain. It is about 4%, hardly
above the noise. The direct calls stay for the last row. Datagrams to dead hosts wait for ARP and fill the send
buffer, and the net package then blocks, with the mutex held, in the middle of a storm. That row was measured in a
network namespace, sending 1,000 bytes every 3 ms, with 1 MiB asked for as the buffer.

## Timers

On modeled links each datagram needs two wake-ups. With `time.AfterFunc`, the profile showed 10% of all CPU time
copying stacks: each firing starts a goroutine whose stack must grow deep inside the cipher.

| 3,000 gateways on field links, `GOMAXPROCS=2`, two runs side by side | CPU µs a datagram |
|---|---|
| `time.AfterFunc` for each node (c4c6412) | 26.8; 27.6 |
| The same, with a 5 KiB local array to grow the stack while it is shallow (not committed) | 25.9; 24.5 |
| One alarm clock a core, each a heap and a lasting goroutine (2924451) | 22.0; 22.2 |

The clocks won. Their cost is that a slow callback in one node delays others of the same process. What remains is
flat: a third is system calls, and nothing else passes 5%.

A lone agent has since left Go's timers altogether, for its requests too: see [what a gateway costs](gateway-cost.md).

## Lag

A starved gateway took its own lateness for loss. The node now tells the core how late an alarm rang, and how long each datagram lay unread by the kernel's stamp.
Alarms alone would miss a gateway that has none due. Off Linux the stamp is taken by the goroutine that reads, so it misses a process that is not run at all.

For 2 s after a lag of 120 ms, only 16 requests may be under way. Refusing all would hide the living behind a few lookups of the dead.
The node forgets the lag sooner than the core, so that one pause does not shut a busy client out for long.

The first version made things worse. Reporting lag makes the core run, also in a turn that was only for the modeled link, and it then judged silence with the
answers lying unread. With half of 200 agents behind two greedy processes, it denied the living 79 times, against 16 at 8ef3dc8. A late turn now reads
the socket first (f1bd684), which gave 14. With the detector's allowance for lag (94b615e), two runs gave 0 and 10, and 2,410 and 2,767 of 7,050 requests gave up, against 1,482.
Those runs shed down to 4 requests, which field load reaches. With no shedding, one run sent as many bytes, repaired as soon, denied nobody and gave up 1,928.
So shedding field load bought nothing, and the limit became 16. One run of that (958d7a7) denied nobody and gave up 1,717, but evicted 13 of the living.
The machine's load was 60 to 390 on 32 cores, so these runs compare poorly. The denials are not traced: the agents may have waited longer than the 1.5 s that is promised.

## Last gasp

A gateway has about 46 neighbors, and may send 32 datagrams before its power goes. So the order matters: the adjacent two, the best kin up to half the budget, some watchers,
and the rest. Watchers come early because the adjacent two, who would tell them, are likely on the same feeder. The signal has its own goroutine, since the one for reloads reads files.

If the power holds, the node starts a new core with what it would have saved. Reviving the old one would need every layer to take back a goodbye.
The price is that its counters start again, and that its own watches end, as in a restart.

Among 40 agents on loopback, a watcher had `power` 1 to 6 ms after the signal, a lookup said not-found within 9 ms, and the gateway was back after 5.1 s.
In `storm` on 100 processes (seed 4417, on the old answering layers), storm p99 fell from 2.40 s to 0.44 s, and damaged feeders' from 1.71 s to 0.38 s.

## A client that does not read

Once the kernel held only 16 KiB of unsent answers, one pipelining client outran the writing of its own refusals. Its requests then held the memory for everyone's:
in 6 s it got 900 answers, where it had got 12,000, and 1 or 2 of 75 other lookups got in. The door now reads nothing while a write waits (20efe32).
That gave 8,500 answers, and 6 to 10 of 60 others. At 8ef3dc8 it was about 15 of 35.

## Threads

Go's idle threads spin for work, and many small wake-ups keep them spinning.

| `GOMAXPROCS` | 1 | 2 | 8 | 32 |
|---|---|---|---|---|
| Lookups per CPU-second, 1,000 gateways in a process | 26,646 | 20,654 to 22,865 | 13,526 | 6,516 |
| Idle agent, share of a core | 0.045% | 0.051% | | 0.054% |

So an agent with the default budget uses 1, and a process of many gateways should get no more than its load needs.
An idle agent's threads were then scheduled 17 times a second. It held at most 11.7 MiB, of which 3.3 MiB was private, and 9 threads.

    go test ./internal/runtime/node -run '^$' -bench Lookups -benchtime 100000x    # with GOMAXPROCS set
    scripts/idle-cost.sh bin/fernmoor 100 60

## Metrics library

A bare HTTP server with one counter, after 20 scrapes:

| | Binary | Resident |
|---|---|---|
| No library | 5.8 MB | 6.3 MiB |
| prometheus/client_golang | 8.6 MB | 13.7 MiB |
| VictoriaMetrics/metrics | 6.0 MB | 6.5 MiB |

The official client would have taken over a third of the memory target. The smaller library writes no help texts,
so the API adds those. `promtool check metrics` passes the result.

## The budget by the real clock

The core keeps its budget by the time that it is told. If the process stalls in mid-call, those datagrams leave
late and share a round with the next ones. Holding the excess for a later round would keep a busy gateway a round
behind for good, so the transport's meter drops it. That happened to 15 of 5 million datagrams on an overloaded
machine. The meter records what the core asked for before it drops anything, so it cannot hide a core that overspends.

The first meter counted fixed rounds, by a clock read before the send. The independent check, which goes by the
kernel's time stamps, then saw 33 datagrams within 89 ms on a busy machine. The meter now keeps a sliding round, and
charges each datagram by the clock after its send has returned.

## Seeds of two IP versions

The first version used every address of a seed's name. On a socket that takes both IP versions, a gateway was then
known by two addresses. In a trial with five agents and seeds of both versions, peers kept switching between them
and nobody joined. Refusing mixed seeds was the first answer, but it did nothing for a gateway with two interfaces.
The core now pins one address (8129593), and the refusal is gone. A name then resolved to one version only, so a gateway whose IPv6 was routed but dropped
never joined. Now one version has a head start of 2 s, which keeps a healthy fleet on one, and then all addresses are tried.
