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

## Threads

Go's idle threads spin for work, and many small wake-ups keep them spinning.

| `GOMAXPROCS` | 1 | 2 | 8 | 32 |
|---|---|---|---|---|
| Lookups per CPU-second, 1,000 gateways in a process | 26,646 | 20,654 to 22,865 | 13,526 | 6,516 |
| Idle agent, share of a core | 0.045% | 0.051% | | 0.054% |

So an agent with the default budget uses 1, and a process of many gateways should get no more than its load needs.
An idle agent's threads are scheduled 17 times a second. It held at most 11.7 MiB, of which 3.3 MiB was private, and 9 threads.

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
