# What a gateway costs in CPU and memory

## Problem

A simulated storm of 60,000 took 1,106 CPU-seconds and 14 GiB (536fcf6), so the whole catalog at full size was out of
reach, and the two `-overload` scenarios were left out of every sweep. That is 23 µs a datagram, where the
cipher needs under 1. The profile was flat, and its top lines were first touches of cold memory.

All figures are from nine cores of an AMD EPYC virtual machine whose other 23 were busy. Runs differ by about 5%. Pairs
were run side by side. On it, a load that depends on the one before takes 150 to 300 ns, and an independent one 10 ns.

The test of a pure speed-up was that a storm of 8,000 wrote the same record, byte for byte.

## What was kept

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

## What did not pay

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
