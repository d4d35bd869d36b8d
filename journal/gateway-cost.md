# What a gateway costs in CPU and memory

A real agent pays for waking up, and a simulated gateway for cache misses. The agent comes first here.

## The agent: problem

Sixty agents filled a small machine's core in a storm. A calm agent sent 4 datagrams a second, and its threads were scheduled 88 times.
`fernlab cost` was written first. It runs 100 agents of each program that it is given, at the same time, and reads the scheduler's own accounts.
*Calm* is field load on field links, which the agents imitate themselves. *Bare* is the same on plain loopback. Lookups come at 30 a second for each agent.

On a quiet 32-core AMD EPYC virtual machine, with `--window 12s`, as the median and range of three alternating runs:

| | 8ef3dc8 | The runtime's changes alone (67165b2) | With the new answering layers (94b615e) |
|---|---|---|---|
| Calm, µs of CPU a second | 3,030 (3,015-3,086) | 1,200 (1,172-1,221) | 1,208 (1,114-1,265) |
| Bare | 1,217 (1,163-1,312) | 689 (655-695) | 583 (543-643) |
| Times scheduled a second, calm | 88 | 18 | 18 |
| HTTP lookups per CPU-second | 1,091 (1,025-1,105) | 1,707 (1,696-1,801) | 2,051 (1,827-2,265) |
| Most resident, MiB | 13.4 | 13.4 | 13.8 |

The middle column is from an earlier sitting, in which 8ef3dc8 gave 3,132, 1,256 and 1,055. We aimed at half the calm cost and twice the lookups.
The first is met. The second is missed, at 1.88 times, and part of that holds only on a local network, where a busy client's lookup is now sent once.

## The agent: what was kept

Go's monitor thread sleeps while the process does. Every Go timer and every ordinary system call wakes it, and it then polls at 20 µs. So, in 0f95071:

- **The seat waits on its own epoll set,** of the socket and a kernel timer. Go sees one file. That also keeps the socket out of Go's set, which asks to be woken when a send has left.
- **The clock, and short TCP reads and writes, are raw calls.** A write gets a deadline only if it must wait, since a deadline that was moved still wakes the process at its old time.
- **Simple questions skip `net/http`'s server,** which took two new goroutines each. A lasting goroutine uses its parser and the same handlers. A test compares the two ways.

The monitor thread is also what preempts a goroutine and polls the network while one runs. So a loop that goes eight calls without waiting makes one ordinary call.
Beside a client that pipelined a million requests a second, `/readyz` took at most 28 ms, against 52.

A rough prototype with a kernel timer and raw calls had gone before. Side by side on a busy machine, with 50 agents each, 8ef3dc8, the prototype and this gave
1,388, 1,105 and 766 µs a second on bare loopback, and 953, 1,251 and 1,483 lookups. Each is one run.

## The agent: what did not pay

Half of what is left is in the kernel, mostly the switch to a sleeping process and the interrupt that starts it. In a storm the protocol is a fifth, and the cipher about 2%.
A datagram costs its receiver about 100 µs, whatever it says. So only fewer datagrams give much more: with one query and no receipts, the old core went from 1,483 lookups to 1,972.

| Idea | Result |
|---|---|
| On a modeled link, do not wake for an arrival if an alarm comes within the link's delay (bda2955) | 0.433% of a core through `storm-front` at 66, against 0.439%. We had guessed a fifth less. Removed |
| The same, with the link's times rounded to 2 ms | 0.419%, and it blurs the link. Not committed |
| No timer for a request's context, one poll less a wake-up and fewer yields, together | 2,054 and 2,031 lookups, against 2,015 and 1,970. Not committed |
| The receiver holds a datagram for both ends' links | Not built. It would save one wake-up in three, but the lab's datagrams would no longer be the product's |
| Read the key file only if its time has changed | Not built. The check every 5 s is about 5% of a calm agent, and a copy that keeps the time would be missed |
| A quicker start, or a cheaper stream of events for the lab | Not built. A start takes 8 ms, and the stream about 2% of a storm |

The modeled link still doubles an agent's cost. With 200 agents on one core through `storm-front`, both builds kept every promise:
8ef3dc8 at 0.46% of a core each with a median wait of 180 ms, and 94b615e at 0.38% with 101 ms. A full core batches its wake-ups, so the gain is least there.

## The simulator: problem

A simulated storm of 60,000 took 1,106 CPU-seconds and 14 GiB (536fcf6), so the whole catalog at full size was out of
reach, and the two `-overload` scenarios were left out of every sweep. That is 23 µs a datagram, where the
cipher needs under 1. The profile was flat, and its top lines were first touches of cold memory.

All figures are from nine cores of an AMD EPYC virtual machine whose other 23 were busy. Runs differ by about 5%. Pairs
were run side by side. On it, a load that depends on the one before takes 150 to 300 ns, and an independent one 10 ns.

The test of a pure speed-up was that a storm of 8,000 wrote the same record, byte for byte.

## The simulator: what was kept

| Change | Effect on a storm of 8,000, unless stated |
|---|---|
| Hints of 16 bytes, a shared workspace, sent messages on the stack (29f7717) | 72 to 58 s of user time, and 1.5 to 1.2 GiB |
| Huge pages (df46631) | 152 to 145 CPU-seconds at 17,000 |
| Events by value, and routes by slot (8be1da5) | 57 to 55 s |
| Searches whose cache misses overlap (cb5003c) | 1% and 7% less, in two pairs |
| Windows twice as long (677f710) | 6% and 10% less. The record changes: see [the simulator](simulator.md) |
| Pointer lists coded by the word, and walks that stop early (e18a801) | 59 to 56 s |
| A client's retries on its gateway's worker, with one `Call` for all | `garbage-overload` at 1,000: 49 to 24 s of wall time. With the collector at 40%, 5.9 to 2.5 GiB |

At e18a801 the storm of 60,000 takes 660 CPU-seconds and 8 GiB. The protocol had meanwhile grown from 47.7 to 55.0
million datagrams, so a datagram costs 1.9 times less. The first figure is from 32 cores and the second from nine, so
that flatters the gain. At 8,000, on the same cores, it is 1.5 times. We aimed at two to three, and missed.

## Hints

A gateway at 60,000 holds about 2,100 hints for 1,200 ids, and they were over half of its memory.

| Form | Bytes at 60,000, by arithmetic | Verdict |
|---|---|---|
| 32 bytes, with the address inline (536fcf6) | 67,000 | |
| One entry an id, with a mask of its holders | 48,000 | Not built: a mask caps the neighbors, or needs a second level |
| 16 bytes, with an index into a table of prefixes and ports | 34,000 | Not built: it fails where every IPv6 address has its own prefix |
| 16 bytes, with an index into a book of whole addresses | 41,000, or 55,000 with IPv6 | Chosen |

The price is a second cache miss to read an address: 2% of the profile. The book is never edited in place. It is
copied without its dead lines when it is full, so there is no free list for a fault to corrupt.

## The simulator: what did not pay

None of these was committed.

| Idea | Result |
|---|---|
| Profile-guided builds | 5% and 9% slower. Inlining does nothing for a cache miss |
| Keeping the sender's XChaCha20 subkey | 1% faster in one pair, 5% slower in the other |
| Touching the next eight gateways' memory before running them | 7% faster, or 10% with their neighbors. It needs `unsafe` hooks in the core that only the lab would use |
| Fewer workers, in case cache lines moved between cores | The same CPU time with 1, 2, 4 and 9 |
| Hashing only some hints at each audit | Not built: 3% at most, for a longer recovery from corrupt bits |

What is left is spread thinly. The cipher is a tenth, SHA-256 a twentieth, and the passes over neighbors and leads that
follow each repair datagram about a fifth. Only doing fewer of those passes would give much more.

## Huge pages, and a wrong turn

Go has no setting for them, and the kernel gave them only on request. The lab takes the heap's future addresses, advises
the kernel about them, and frees them. The first version took them as one block. Go clears all of a block if any of it
was used before, so that touched 15 GiB and cost 40 s before the run began. We blamed the checker, which takes 8 s.
Blocks of 16 MiB stay untouched.

## Sweeps

A sweep used to give each trial its own cores, so a trial of 60,000 had the machine to itself and kept 14 of 32 cores
busy. Now trials are admitted by memory, and have more workers between them than there are cores, so one's serial
stretches are filled by the others. `overload` and `calm` at 60,000 and 1,000 kept 7 of 9 cores busy, in 13 GiB. The estimate
was first 128 KiB a gateway, from the storm. Cold starts at 8,000 then peaked at 1.6 GiB, so it is 192.
