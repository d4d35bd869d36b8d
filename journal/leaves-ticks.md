# An idle leaf's data

[A leaf](leaves.md) used 21.4 MB a month with a keep-alive of 25 s. At 5 minutes it used 2.12 behind a NAT that forgets it, which was over the promised 2. The aims are 14 and 1.2.

IPv4 and UDP take 28 bytes of each datagram, so four empty ones each 25 s are 11.6 MB, and three 8.7. The four had 51 bytes each.

## Each change's gain

Simulated MB a month, both ways and with those headers. The first row is from [the first build](leaves.md#measured-in-the-simulator), and the lossless figures of the second are sums of the sizes.

| Build | Bytes a keep-alive | 25 s, no loss | 25 s, 1% loss | 5 minutes, 1% loss |
|---|---|---|---|---|
| Brief headers | 204, or 236 if the NAT forgets | 21.2 | 21.4 | 2.12 |
| Ticks | 156 | 16.2 | under 17.5 | under 1.6 |
| Paired ticks | 119 | 12.3 | 12.9 | 1.07 |

Certificates change none of those. At 10% loss a leaf uses 21.6 MB, or 26.3 with a certificate, whose full tries have a signature.

**Ticks.** A keep-alive that says nothing new needs no message, and no tag of 128 bits: only the host can test a guess, one datagram at a time.
It has three bytes of the boot number, by which the host finds the lease from any address. So a NAT that forgets costs nothing. About 1 leaf in 1,000 of a host's 20,000 shares those bytes, and pays for a full try.

**Paired ticks.** Both sites must get a keep-alive, or the NAT would close the way from one. But one can answer for both, once the other has told it that it has renewed the lease.
The leaf so knows just what it knew before, and no promise changes. If the answer fails, each site is tried by itself, a second later. Sites that are cut apart answer by themselves.

## Ways that were not built

| Way | Why not |
|---|---|
| Each site answers every second keep-alive | An unanswered one may be lost, so its lease must last two periods. If the other site dies with the leaf, the denial is then late or marked |
| One keep-alive, which the sites pass between them | The other site cannot call the leaf, so losing one site hides it for up to a period |

## On real agents

Twelve leaves with certificates behind nftables NAT used 12.8 MB at 25 s and 1.03 at 5 minutes, with no loss. That is the kernel's count of IP bytes, over 100 s and 10 minutes.
The counters of their Ethernet link showed 16.4 and 1.77, since those include ARP, which a cellular link does not have. That probably explains the earlier figures of 24.3, and of 3.0 at 5 minutes.

## Quicker verdicts on a private APN

A dead leaf is denied once its lease lapses. Where nothing can forget a leaf, its missed calls could decide.
[The patch](patches/leaves-calls-decide.patch) gives up a leaf with an untranslated address after L2's 8 s, if other leaves answered calls all the while.

| | Leases decide | Calls decide |
|---|---|---|
| Denial of 30 dead leaves that are asked for: median, longest | 26.5 s, 39.8 s | 9.8 s, 10.2 s |
| Running leaves denied, of 10 whose firewall forgets them | 0 | 7 |
| Searched runs with a forbidden denial, of 300 from seed 85000 | 0 | 32 |

It is not kept. An untranslated address does not show that no firewall keeps state, and one socket cannot show it: every host has been called from it.
The aim of 5 s is out of reach in any case, since L2 allows a fade of that length.

## What is left

- To keep that patch, a leaf needs a second socket that never sends, and each host must reach it there. The calls to other leaves must also be a fair sample, or the loss of most leaves would be denied before it is marked.
