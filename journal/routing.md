# Routing

Lookups have since come to go [by bits](answering-for-the-dead.md), and [one search](range-search.md) has replaced the ranges, deputies and shields below.

## Problem

The first version took 3.5 hops at 1,000 gateways, and its calm p99 was about 1 s: at 1% loss, one lookup in twenty-two loses a
datagram and waits for the retry. Storm p99 was 2.3 to 2.8 s.

## The rules for a hop

After the first hop each must be strictly closer, in kinship or in id, so there are no loops. A query that is sent aside, to one who may know
the target or to a [deputy](hot-ids.md#the-rules), is not routed on from there. While an origin has budget to spare it sends two copies
by different ways, and each hop gives a receipt, so that a silent one is gone around. Under heavy loss each query and report goes twice.
A later try is also answered by way of its last hop, in case the direct path is blocked.

## Where a query goes

Neighbors' views are needed for repair anyway, so routing on them costs no traffic. They are one slice sorted by id, with an
entry for each holder: 32 bytes each, about 67 KiB at 60,000. A merged index with reference counts was the alternative. On paper it
is no smaller once it can tell two addresses of one id apart, and it has more to go wrong when state is junk. Mean hops fell from 3.55 to 1.72
at 1,000, and to 2.5 at 60,000.

Not built, and why:

- **Caching answers.** A gateway makes a request every 3 s. Only the top few ids would ever be hit, and those must not be asked directly.
- **Random hints.** Nothing keeps them fresh, so a storm would leave them dead long after the views are clean.
- **Choosing hops by round trip.** On the field links all hops cost the same, so there was nothing to measure.

## The first hop

A lookup among 60,000 takes two hops if its first hop knows the target, and else three. Two gateways meet on every level whose bits they share, so the chance
goes with 2^(shared bits) / distance, not with distance alone. Bits are a hash of the id, so the origin can work them out. On a static model of 60,000, 6,000 trials:

| First hops | One of them knows the target |
|---|---|
| The nearest | 60% |
| The two nearest | 67% |
| The two best by distance / 2^bits, among the 16 on each side | 72% |
| The same among all hints, by true rank, which no gateway knows | 85% |
| The nearest, and the one with the most shared bits | 81% |

We guessed that the best candidates would be near the target. They are as often near the origin, where its hints are dense. The last row needs no estimate of rank, and
its two hops lie far apart, so they do not die together. With it and with fewer ids behind shields, the median fell from 180 to 143 ms and mean hops from 2.53 to 2.3.
The nearest later gave way to the nearest that shares three bits, [to spare the first gateways back in a dead district](leases.md).

## Copies against receipts

Commit `49bc9cf` has both, each with a switch. Scattered storm, 8,000 gateways, field load, simulator, seeds 1 to 3:

| | Storm p99, ms | p99 in a calm second, ms | Datagrams in the run |
|---|---|---|---|
| Neither: retry after five round trips | 1,163 to 1,245 | 745 to 770 | 3.71 to 3.79 M |
| Receipts at each hop | 704 to 739 | 628 to 736 | 3.74 to 3.82 M |
| Two copies by different sides | 654 to 726 | 258 to 261 | 3.90 to 4.00 M |
| Both | 342 to 398 | 258 to 261 | 3.98 to 4.09 M |

We expected to pick one. They mend different things. A copy covers any single loss, the answer's too, at no delay, which receipts cannot.
Receipts get past two or three dead hops, which two copies cannot. Both stay. They cost little because a gateway under field load uses 2% of its budget,
and they switch themselves off above about 50 requests a second from one origin, so peak throughput does not pay for them. That limit was 20 at first,
which a burst of five requests passed: those then went out once, unwatched, and made up much of a storm's tail.

A missing receipt also tells the hint's holders to probe it, so lookups double as failure detection.

## What went wrong

- Retries never took the best first hop, to be different. In a fleet of three that starved not-found for 10 s. Every third now does.
- Receipts from deputies made a collapse: a busy deputy gave none, was struck off, and the load went to the rest. Storm p99 was 8.3 s.
- A neighbor that was merely slow was routed around, so the gateway before it took itself for the end of the route. A whole row of gateways
  beside a dead district then each claimed to be the flank.
- After a heal, lookups across the old cut got not-found for about a second, which the measure counts as 10 s. A flank now tries the lost address
  of the very id asked for. At 1,000 the interleaved heal went from 38 such answers to none, and its storm p99 from 10 s to 0.74 s.

## Heavy loss

At 11% loss and 340 ms one way, a retry comes after 2.3 s and a request has 3 s. A feeder's 76 datagrams never all arrive, and no range finished. More copies
from the origin do little, as each must survive five legs. Sending each datagram twice turns 11% into 1.2% on every leg. A gateway does so once it measures over 12% of its round trips lost, unless
its link is slow, and marks the query so that the rest of the path does too. At 1,000 the median range went from never to 1.8 s, and storm p99 from 7.4 to 4.1 s.

At 8,000 it was still 10 s. The step in delay looked like a full queue, so popular gateways took their links for slow ones and hid behind shields whose seven legs outlast a request.

| Remedy, at 8,000, seed 801 | Storm p99 |
|---|---|
| None | 10 s |
| Lags that outlast the traffic are no queue (`a3857bc`) | 8.6 s. A popular gateway's traffic never falls enough |
| Quiet peers, which can tell, say that the path has changed | 9.1 s, but 2.2 s for the first six seconds |
| That, and the quickest round trip is forgotten with the lags | 2.4 s |

## Ranges

At 1% loss a third of the feeders lose a report, and asking again costs 200 ms. Simulator, 60,000, calm, median range:

| Option | ms |
|---|---|
| Spread twice from the first member, report once | 461 |
| Start at any of the first 24 members, and gather only what overloads them | 347 |
| The same, starting at a random member | 346 |
| Start at any, and report to both copies | 311 |

We had ruled the last out, since 128 reports take 110 ms on the origin's link. But the first of each pair is enough, and they arrive mixed. It costs 6% more datagrams in all.
An origin on a slow link sends one copy.

The independent check then found that a popular range collapsed (8 to 41% complete) when its first id lay nearer the gateway before it than its first member. That flank passed each
query in as if routing were over, so nobody gathered. Our own fleets start every feeder at its prefix, and never showed it. The flank now gathers.
A gathered feeder of over 56 gateways could also never finish: its poll needed a second wave, and only the newest poll asked for one. A poll is now one wave.
