# Playing scenarios on real sockets

The simulator shows no kernel queues, scheduling or real clocks. The lab had to run the same scenarios on a thousand
agent processes, on tens of thousands of gateways on one machine, and on hundreds of machines, with one checker.

All figures here are from one 32-core virtual machine that was busy with other work (load average 20 to 100).
They show causes, and are no benchmarks. [Holding 60,000 gateways on one machine](loops.md) has the later work on cost.

## One design for all three

| Option | Why not, or why |
|---|---|
| A coordinator sends every request and fault | It would share the network that is being cut, and carry 20,000 requests a second. Losing it loses the run. Not built |
| Players that each read the whole scenario and play their own share | Chosen. They need only the layout, a key and a start time. A worker process and a machine are then the same thing |

The price is that each player parses the whole trace. With 8 workers that was 2.3% of the CPU. It grows with
the number of players, so workers should be few and large.

A gateway may restart on another's address. If shares went by address, it would have to change machine, without its
disk, and wait for a process that it cannot see to release the port. So gateways that ever use one another's addresses
form a unit, which is never split. The loss is balance: in `storm-scattered` a fifth of the fleet is one unit.

Tables are observed through a stream of events, not by polling. Repair time needs the moment of the last change,
and polling a thousand agents for their neighbors often enough would have been the largest load in the run.

## The lab was the bottleneck three times

**Starting 1,000 agents at once broke P1.** The first `make acceptance` had 1,271 requests with no answer by their
deadline, while the simulator had none. The lab's own requests had left up to 2.2 s late.

| Change | Late answers | The lab's worst lag |
|---|---|---|
| None | 1,271 | 2,234 ms |
| Fork a few at a time, as each fork holds one of Go's processors until exec | 10, 82, 1 and 4 in four runs | 190 to 717 ms in three of them |
| Also run agents at a lower priority, on one thread each | 0 in two runs | 57 and 52 ms |

After the first change we blamed other jobs on the machine, and were wrong: a run with those held back still failed.
The late agents had gone on sending events, so they were not stuck. A trace of the garbage collector showed one
700 ms cycle at the very moment that the late requests left: the lab's threads were queueing behind its own thousand
agents. The slack of 500 ms that a deadline is allowed was never changed. The two halves of the last change were
not measured apart.

**One port for all gateways.** Each slot had its own loopback address, and all had port 10000. In a storm of
8,000, `perf` put 41% of the CPU in `__udp4_lib_lookup`: for a datagram to a dead gateway, Linux walks every socket
with that port. With 16 slots to a port, the run's system time fell from 219 s to 150 s. The one-port layout is
in abebbf0.

**Workers that held stretches of ids.** In a storm of 60,000 the dead district's workers had little to do while
others ran 13 s late (f75cd26). Gateways are now dealt to workers in turn. Machines still take stretches by
default, so that losing one is like losing part of a district.

## Where real runs and the simulator differ

At f854406, calm lookups among 8,000 gateways had a median of 146 ms on sockets and 140 ms simulated. Repair after the
storm agreed in small fleets, and not in a large one:

| Gateways | Sockets | Simulator |
|---|---|---|
| 1,000 | 5.7 s | 5.2 s |
| 3,000 | 6.6 s | 5.0 s |
| 8,000 | 16.3 s | 5.3 s |

The lab was on time during that repair, and the evictions were spread over 12 s. A warm-up of 60 s did not help
(17.2 s). With each neighbor's last round trip left out of its timeout, one run took 10.5 s. So part of the cause is
likely a single slow sample, taken while the warm-up saturated the cores, that stretches a verdict long afterwards.
The rest is not explained.

## Small records

A record must survive a power cut, so it is written in small blocks, once a second. Those compress poorly, and the
records of a full-size run have to be gathered from hundreds of machines.

| Form of a storm of 8,000 | Size |
|---|---|
| As written | 12 MB |
| The same codec, in large blocks of one kind of event | 10.5 MB |
| Also with gateways numbered in id order | 7.6 MB |
| Also with each field in its own column, sorted by gateway or row | 5.3 MB |

The last is what `play` leaves. It is a separate step at the end, so a machine that dies still leaves a readable
record. An overloaded storm of 60,000, with a million requests, packed from 68 MB to 35 MB.

## Faults from outside

The checker knows only scenario faults. Rather than teach it about machines, the merge rewrites the scenario into the
one that took place: a machine's pause becomes a pause of each of its gateways, and faults that were up to a machine
that was off are dropped. A restart is not declared, because the machine knows its time better than the operator does.

A rehearsal on five network namespaces, with one cut off, one frozen, and one killed and restarted, found one bug:
the restart's time was rounded to just before its record began, so its joins were not counted.

## The benchmark's lookups

Lookups per CPU-second are measured at a fixed 10 a second for each gateway, on two threads. A closed loop would run
into the gateways' budgets and measure refusals, and idle threads on a large machine would spin.

## Playing the overload scenarios

Their 100,000 requests a second are nearly all refused and retried, which makes about a million attempts a second at 50 gateways. At 1,000 gateways:

| Layout | Late answers, `garbage-overload` | Exact | Why |
|---|---|---|---|
| One process each, over HTTP, 16 shared cores | 1,439,689 | 5.9 s | The lab ran 48 s behind |
| `--per-process 250`, 16 cores | 1,129,231 | 21.2 s | The 50 are adjacent, so their clients and they share one or two processes |
| `--per-process 2`, 32 cores | 665,212 | 20.6 s | Each of 500 processes parses the whole trace |
| 25 hosts with `--scatter`, both scenarios at once on 32 cores | 95,218 | 17.6 s | Each needs about 20 cores during the flood |
| The same, one at a time on 24 cores | 0 | 2.5 s | |

`loops-overload` went the same way. The last row shows that the protocol holds on real sockets. [Clients that flood or stall](clients.md) has what became of the first.
