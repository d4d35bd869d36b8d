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
| A quicker start, or a cheaper stream of events for the lab | Not built. A start takes 8 ms, and the stream about 2% of a storm |

The modeled link still doubles an agent's cost. With 200 agents on one core through `storm-front`, both builds kept every promise:
8ef3dc8 at 0.46% of a core each with a median wait of 180 ms, and 94b615e at 0.38% with 101 ms. A full core batches its wake-ups, so the gain is least there.

## The agent: how far from the floor

We aimed at two thirds of 56ad384's CPU, calm and in a storm, and hoped for half. **The runtime alone misses that by far.**

`fernlab cost` now has a storm, and measures with nothing of the lab's inside the agent: no modeled link, and no stream of events (caf80a2).
A fifth of the line loses power, and returns half way through the window. `--center` keeps one agent's core full. `make floors` runs benchmarks of bare system calls first.
A fleet's floor is one wake-up for each datagram and request that it had. So it judges the runtime, and says nothing of whether those datagrams were needed.

On a quiet 32-core AMD EPYC virtual machine, with `--gateways 200 --window 15s`, as the median and range of three alternating runs:

| µs of CPU | 56ad384 | 4e09756 | Ratio |
|---|---|---|---|
| Calm, a second | 594 (579-628) | 517 (492-540) | 0.87 |
| In a storm | 2,231 (2,178-2,460) | 2,119 (2,042-2,144) | 0.95 |
| Calm, with modeled links | 1,077 (1,025-1,080) | 1,027 (1,005-1,063) | 0.95 |
| A center's lookup: HTTP | 87 (78-88) | 70 (64-72) | 0.81 |
| In a batch | 27 (27-30) | 27 (26-28) | 1.00 |
| DNS | 48 (46-53) | 39 (37-40) | 0.83 |

The gain in HTTP includes the door's [keeping more clerks](clients.md). A second sitting, at 8c2bf49, had other work on its host for the first three of its six runs:

| µs of CPU | Floor | 56ad384 | 8c2bf49 | Ratio of the builds |
|---|---|---|---|---|
| Calm, a second | 259 | 570 (512-632) | 467 (455-510) | 0.82 |
| In a storm | 966 | 2,088 (2,082-2,327) | 1,997 (1,924-2,094) | 0.96, within the noise |
| A center's lookup: HTTP | 11.9 | 89 (85-117) | 67 (64-85) | 0.76 |
| In a batch | 5.5 | 27 (27-36) | 31 (27-34) | 1.13, within the noise |
| DNS | 10.3 | 47 (45-54) | 39 (37-53) | 0.83, within the noise |

The floor of a wake-up was 55 to 71 µs there at a calm agent's pace, and 39 to 50 at a storm's. On a busy machine it was 33 and 25, presumably since no processor had to be woken.
So with these datagrams, two thirds of the storm's CPU would be only 1.4 times a thread that does nothing with them.

### Where it goes

On the busy machine a visit to the core costs about 110 µs, and a process in C that only passes a datagram on 33 to 47. No function of ours has 1% of the profile.
After a sleep every line of code and data misses the cache, so the cost follows how many different lines a wake-up touches.

| Share of the CPU, % | Calm | Storm |
|---|---|---|
| `sendto`, a third of which wakes the receiver's processor, as only loopback does | 19 | 24 |
| The core and the cipher | 22 | 25 |
| `epoll_pwait` and the switch to the process | 12 | 15 |
| Go's scheduler | 8 | 9 |
| The node and its transport | 9 | 10 |
| HTTP and JSON | 10 | 3 |
| Allocation and page faults | 6 | 5 |

### What was kept

- **A request has no Go timer** (aae7a00). A trace of system calls showed a stopped 3 s timeout waking the monitor thread all the same.
  That then polled 25 times, since the network poller rounds to milliseconds and woke 3 ms later. The core keeps the deadline anyway.
- **The check of the secrets rides on the node's turns,** and reads a file only if its inode, size or change time differ (aae7a00). A copy can keep the modification time, but not those.
  Leaving the check out altogether saved 10 to 12% when calm and 6 to 8% in a storm, in two runs. The two changes together saved 6 to 8% on that busy machine, and took wake-ups from 6.6 to 5.2 a second. The first was not timed alone.
- **DNS queries run on goroutines that last** (942ec6c). Growing a new stack for each was 12% of a center's profile.
- **`fernlab play --real-links` leaves the modeled link out.** It takes three wake-ups for each datagram, and no cheaper way to hold one has been found. This has not been run on machines with real delay.

### What did not pay

Each ran side by side with the unchanged agent, on 60 gateways and a busy machine, once. Runs of one build differ by about 4%. Only the ballast was committed.

| Idea | Calm; storm, against unchanged | Why not |
|---|---|---|
| Sleep in a raw `epoll_pwait`, past Go's scheduler, with a second processor for the rest | 1.37; 1.31 | The monitor thread never sleeps while a processor is held. With one processor, a last gasp would wait for the next datagram |
| Skip the poll after a wake-up, and always read | 1.02; 0.98 | Nothing |
| During repair, ignore the socket for 2 or 5 ms after two close wake-ups | 1.01; 1.01 | Half of a storm's wake-ups come within 5 ms of the last, but in twos and threes, and those are the cheap ones |
| Fault the heap in at the start | 1.01; 1.02 | One profile, on two pinned cores, had blamed page faults for a fifth. Elsewhere they are 3% |
| Huge pages for the heap; for the program; for both | 0.97; 1.05, and 0.95; 0.99, and 0.92; 0.99 | They take 2 MiB more, and few gateways have them |
| A build guided by the core's profile | 1.05; 1.08 | |
| A ballast, so that a center collects less often (942ec6c, removed in 34e74d1) | 68 µs a lookup with and without, in four alternating runs on a quiet machine | |
| Gathering a center's requests for one turn of the core | Not built | The turn is 2% of a lookup, and queries in a large fleet seldom share a first hop |
| Parsing, routing and JSON by hand for lookups | Not built | About a fifth of a center's lookup, for a second copy of the API's guards |

### What is left is the protocol's

CPU follows datagrams and timers. These counts are simulated, at 200 gateways, for each gateway and second.

| Calm: 4.55 datagrams and 0.80 timers | In `storm`: 10.7 datagrams and 3.6 timers |
|---|---|
| A lookup is 6.8 datagrams, against a floor of 2.4. The second copy and what follows it are about 2.5, and receipts 1.4 | A death is 774 datagrams, against 83 |
| 0.63 timers send a probe, which could go early when the gateway is awake anyway | 0.85 timers send nothing for a search, such as a keeper that looks again every 25 ms |
| 0.12 are the audit, which could too | 0.24 are receipts that have come, and 0.20 a joiner that looks again every 50 ms |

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
