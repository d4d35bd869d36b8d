# Holding 60,000 gateways on one machine

## Problem

With `--per-process`, a storm of 60,000 on 32 cores broke P1's deadline and P2, at 431 KiB a gateway. A storm of 17,000 on
nine cores did the same. The simulator shows why: for two or three seconds the fleet wants 100 datagrams a second for each
gateway, and each cost about 25 µs, a third of it in the kernel's send. No tuning closes that gap. So the aim became a runtime
that is cheapest when it is most behind, and a fleet that comes through being behind.

All figures are from nine cores of an AMD EPYC virtual machine whose other 23 were busy. The protocol changed between the
tables, so compare within a table only.

## One loop for many nodes

| Storm of 17,000, three processes (nine in the first row) | Cores | KiB a gateway | Storm p99 | Verdict |
|---|---|---|---|---|
| A goroutine a socket, and heaps of alarms (cb5003c) | 6.1 | 289 | 7.9 s | P1 24 times, P2 |
| Loops whose epoll sets Go's scheduler watches (dfd449c) | 5.5 | 144 | 7.2 s | P1 623 times |
| Loops that wait in the kernel, with deadlines ahead of the line (a86fac2) | 4.8 | 128 | 4.2 s | P2: one gateway held a temporary pointer |

The memory went with the stacks, the buffers for each node, held datagrams of 1,200 bytes whatever their size, and the
collector's setting, now 35%. Alarms are a plain list that the loop scans, because they are set at every turn.

The second row's P1 failures came from the line itself. Going once round 1,900 busy gateways takes hundreds of
milliseconds, and a request that had to end waited in it like the rest. Deadlines now have their own alarm.

We expected waiting in the kernel to cost an idle agent more, since Go's monitor thread wakes to take back the processor. It does not:

| | Before (536fcf6) | Watched by the scheduler | In the kernel |
|---|---|---|---|
| 50 idle agents, share of a core each | 0.033% | 0.032% | 0.030% |
| 300 agents in a storm | 0.234% | 0.248% | 0.221% |
| Lookups per CPU-second, two runs | 13,132; 14,458 | 16,656; 14,462 | 15,746; 17,427 |

Over half of the last row is the kernel's.

## A starved processor is not a slow link

The core had just learned to find its link's rate from the lag of its neighbors' datagrams. Waiting for a turn looks the
same. Gateways lowered their rates, answered too slowly and were evicted, which made more work. The fleet never came out of it.

| Storm of 5,000 on two cores | Living evicted | Exact after the storm, and the return |
|---|---|---|
| As it was (2e98c05, with the loops) | 1,727 | Never, never |
| Lags forgotten after a late wake-up (26eec62) | 0 | 9.1 s, 7.6 s |
| Lags never measured | 0 | 11.1 s, 7.5 s |
| That, and no suspect presumed dead | 0 | 10.3 s, 8.2 s |

The price is that a gateway which is often more than half a round late does not learn that its radio is slow.
The simulator, where computing takes no time, could not have shown this. Pausing its gateways by turns did not reproduce it either,
for it lacks the feedback from work to lateness.

## When to read a socket

| Storm of 5,000 on two cores, two runs each | Storm p99 | Exact after the return | Last join |
|---|---|---|---|
| Ahead of the line, into the shaper (as in a86fac2) | 2.24 s; 2.25 s | 9.1 s; 9.6 s | 16.8 s; 17.1 s |
| At the node's turn, with the kernel's time of arrival (50aef17) | 1.74 s; 1.75 s | 7.1 s; 7.0 s | 14.8 s; 15.4 s |

Reading late saves a visit for each datagram. The time stamp lets the link's delay run while the datagram lies in the
socket. A first comparison showed no difference, because the collapse above hid it.

## Saves

With no saves at all, storm p99 fell by a fifth: thousands of gateways sync their peers just when the CPU is short. Turning them off
would have been testing another product. Instead every gateway now puts a save off while its turns come late, by 30 s at most.

| Storm of 5,600 on two cores, two runs each | Storm p99 | Drained after the return | Last join |
|---|---|---|---|
| Saves on time | 2.80 s; 2.58 s | 16.1 s; 14.8 s | 17.4 s; 16.6 s |
| Saves put off | 1.83 s; 2.17 s | 10.9 s; 11.6 s | 14.8 s; 15.9 s |

A spare thread for the clients and the disk, beside the loops, changed nothing: storm p99 was 2.13 s against 1.87 s. It came later, [with naps](naps.md).

## Where it stands

20,000 gateways on nine cores, which is 18% more a core than 60,000 on 32, in three processes. All promises held in each.

| Scenario | KiB a gateway | Storm p99 | Exact | Last join |
|---|---|---|---|---|
| `storm` | 121 | 1.9 s | 9.8 s, 9.1 s | 16.3 s |
| `storm`, before saves were put off | 123 | 2.4 s | 9.8 s, 10.7 s | 18.0 s |
| `rejoin-at-once` | 105 | 7.1 s | 14.2 s | 13.5 s |
| `rejoin-at-once`, before | 105 | 5.6 s | 13.1 s | 16.7 s |
| `partition` | 113 | 1.7 s | 10.6 s, 3.8 s | |
| `partition`, before | 113 | 1.7 s | 10.1 s, 3.6 s | |

The thinnest margin is the storm's last join, which has 20 s. Round trips measured during the rush stretch the hold-down after it.

## The loops belong to the lab

A device runs one gateway, so it now gets one goroutine that reads the socket with the next alarm as its deadline (5278193).
The loops, their alarm lists and the epoll set (360 lines) are linked only into `fernlab`, and the poller for other systems is gone.
Each pair below ran side by side on a busy machine:

| | With the loop | With a goroutine |
|---|---|---|
| 50 idle agents: share of a core each; most resident | 0.081%; 11.9 MiB | 0.084%; 12.0 MiB |
| 140 agents in `garbage`, share of a core each, two runs | 0.85%; 0.78% | 0.80%; 0.77% |

The benchmark's lookups still run on loops: 10,733 and 8,773 a CPU-second before the move, and 11,402 and 8,919 after, at 140 gateways.

Two other things that look like duplicates stay. `lab/run/pack` is a stored format, and half the size of zstd alone. The three send meters
answer different questions: the core decides by the time it is told, the transport enforces by the real clock, and the record counts independently of both.
