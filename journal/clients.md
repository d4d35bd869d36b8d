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
| A door in front of `net/http` | Chosen. It finds only where a plain GET ends, and refuses with bytes made in advance: 1.8 µs each when pipelined. What it admits is charged to a fixed account and lent to `net/http`, which still does all parsing and framing |

The price is about 950 lines. Fewer requests may be under way (about 400, where the core took 1,024), and a request with a body ends its connection.

For priority, every 16th piece of work for a client reads the gateway's socket and runs its timers. That needs no help from the scheduler.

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
