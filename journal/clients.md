# Clients that flood or stall

## Problem

Limits counted requests and connections, not what each holds, and applied only after `net/http` had spent a goroutine,
buffers and a parsed header on them. The DNS library started a goroutine for each datagram. And Go has no priorities,
so the goroutine that reads the gateway's socket queued behind them all.

All figures are from a 32-core AMD EPYC virtual machine on which other jobs took 5 to 20 cores. Compare within a table only.

| One agent, for 6 s | Resident, before | After (f61e060) | Slowest of 20 lookups of it by a peer, before | After |
|---|---|---|---|---|
| 4,000 connections stall in 22 KB of headers | 2,342 MiB | 33 MiB | 3.0 s | 6 ms |
| 4,000 stall over TLS | 499 MiB | 33 MiB | 2.6 s | 12 ms |
| 2,000 ask in a closed loop | 107 MiB | 49 MiB | 0.30 s | 0.19 s |

The last row's agent answered 76,536 requests before and 356,965 after. `TestClientsCannotSwellTheAgent` mixes
every kind of stall with a DNS flood, and peaks at 51 MiB.

## Options

| Option | Why not, or why |
|---|---|
| Lower the counts | A head of 32 KiB parses to about half a megabyte, so the bound would allow a few dozen connections. A refusal would cost as much as before. Not built |
| A faster HTTP library | It would serve a connection's requests one after another, and every handler would need rewriting. Not built |
| A door in front of `net/http` | Chosen. It finds only where a plain GET ends, and refuses with bytes made in advance: 1.8 µs each when pipelined. What it admits is charged to a fixed account. `net/http` parses it all, and frames every answer but those of [the clerks](#the-clerks) and the door's own refusals |

The price is about 950 lines. Fewer requests may be under way (about 400, where the core took 1,024), and a request with a body ends its connection.

For priority, every 16th piece of work for a client reads the gateway's socket and runs its timers. That needs no help from the scheduler.

## The clerks

A plain GET of a lookup or a range skips `net/http`'s server: a lasting goroutine calls its parser and the same handler, and writes the answer's head by hand
(`door/clerk.go`, 115 lines). That came in with other changes, so nobody knew what it gained. It was to go unless it paid by itself.

Each figure is the median of three runs of 3 s, taken in turn, with the server on one thread. Other jobs took 6 to 20 of the 32 cores, and runs differ by up to half.
The virtual machine has no instruction counters. First with a handler that does nothing but wait (`go test ./internal/ways/door -run xxx -bench CostOf -benchtime 1x`):

| Connections, each asking in a closed loop | CPU in µs a request: clerk | `net/http` behind the door | `net/http` with no door | Peak MiB, in that order |
|---|---|---|---|---|
| 1 | 51 | 61 | 82 | 14, 14, 14 |
| 100 | 15 | 34 | 24 | 15, 15, 15 |
| 2,000 | 20 | 34 | 27 | 30, 33, 72 |
| 100, answered after 100 ms | 50 | 61 | 56 | 15, 16, 15 |
| 2,000, answered after 100 ms | 51 | 53 | 44 | 44, 90, 84 |

Then the whole agent, with a large budget, looking up four others on loopback:

| Connections; lookups a second | CPU in µs a lookup: clerk | `net/http` behind the door |
|---|---|---|
| 1; 500 | 207 | 291 |
| 100; 5,000 | 93 | 116 |
| 2,000; 5,000 | 102 | 124 |
| 100; all that it can | 57 | 84 |

The clerks stay. They save 18 to 32% of a whole lookup, and half the memory of a crowd that waits. A test holds their answers to those of `net/http`.

They saved no CPU for 2,000 that wait, since only eight were kept between requests, and a crowd ends in bursts. An agent with a larger budget now keeps up to 512.
That took the last two rows of the first table to 43 and 39 µs, for 1 MiB. It changed nothing where answers come at once.

## Slow readers, and watches that crowd others out

A reader of 5,000 bytes a second was reset, for two reasons. A write had 10 s whatever its length. And the reader's kernel took in a buffer's worth and then nothing for over 10 s,
which `TCP_USER_TIMEOUT` treats as it does a client that has vanished. Progress cannot be seen from this side, so a deadline for each piece would not have been enough.

Each byte that is written now earns the time to read it at 4,000 bytes a second, up to 2 minutes, and the kernel's limit is lifted while the reader may be behind.
Longer trials then showed a third cause, after we had wrongly blamed the kernel again: the 10 s for a pipelined request's head ran while the door itself waited to write.
A watcher that vanishes has earned next to nothing, and still goes in 10 s.
The price is that a frozen client holds its one answer for up to 130 s. One that holds many, by pipelining, gets only the 10 s while memory for questions is short.
A watch's own limit stays: an event that has waited 30 s for its reader would mislead it.

Requests were sorted by their first bytes, so a watch that named a whole URL or had an escape in its path took the memory of `/readyz`, and 73 were enough. Long heads and requests pipelined behind
a watch did the same in other ways, and plain watches shut out HEAD, batches and the outage list. Sorting now goes by the routed path, only questions run ahead on a connection, and watches have 12 MiB of their own.
With every class full, watches included, `TestClientsCannotSwellTheAgent` peaks at 57 to 59 MiB.

## The overload scenarios

They make about half a million attempts a second at 50 agents. With a connection and a goroutine for each, the lab ran 48 s behind.
Changing the clients' retries would have been another test. Instead, past 32 attempts under way to one agent they are
pipelined, and each is still a real request. A refusal then waits behind the answers before it, so flooded requests are retried somewhat less often.

Late answers in `garbage-overload` with 200 agents on 12 shared cores, one run each:

| Change | Late, of about 11 million attempts |
|---|---|
| The door, and pipelining | 1,999,700 |
| A plain goroutine for the gateway, and retries that share timers | 2,078,891 |
| Refusing while the processor is behind | 1,879,403 |
| Clients do not wait for the record's writer, and send only the time they have left (ac021c0) | 230,993 |
| Timeouts count from arrival in the kernel; the lab takes half the threads, and holds retries back before their time starts (444a475) | 116 |

We guessed wrong twice. The first guess was that the loop's blocking wait held the agent's only thread, and the second
that agents lacked CPU. The record gave it away: clients gave up a second after their own deadline, and only once requests began
to finish. They were queueing at the writer's mutex. What was left came in bursts that seemed to follow the lab's collections,
which take every thread at a higher priority than the agents'. The parts of the last two rows were not measured apart.

## Where it stands

At 40 agents, with 20 flooded, both scenarios pass. At 1,000 the flood wants about 20 cores, and no run had them. None passed:

| Scenario | Commit | Cores that other jobs took | Late | Exact |
|---|---|---|---|---|
| `garbage-overload` | ac021c0 | 15 | 28,504 | 4.9 s |
| | 444a475 | 18 | 285,665 | 17.5 s |
| | e2b529d, which keeps a third of a timeout in reserve after a stall | 16 | 13,220 | 10.1 s |
| `loops-overload` | 444a475 | 9 | 45 | 0.4 s |
| | e2b529d | 16 | 227,597 | 0.05 s |

The other jobs are the seven largest in `top` during the flood, so these are lower bounds. An agent that the kernel does not run for
half a second is late whatever it does, and the agents run at a lower priority than the lab. Whether a quiet machine passes is not yet measured.

## What each way in costs

Medians in microseconds, on 512 loopback gateways with a raised budget, in one run on a shared 32-core VM:
`go test ./internal/ways/cli -run xxx -bench WaysIn -benchtime 300x`.

| | Go | HTTP | DNS | Command line |
|---|---|---|---|---|
| Lookup | 76 | 368 | 294 | 10,165 |
| Range of 32 | 1,125 | 1,908 | 2,246 | 11,727 |
| Range of 512 | 9,458 | 12,250 | 10,532 | 23,775 |

The command line's time is mostly that of starting a process.
