# A feeder's cost to its members does not follow its crowd

## The problem

The most popular feeder among 60,000 draws 250 ranges a second, nearly all from strangers, and its members share a machine. It was nearly all of the violations in [earlier real runs](time.md), and 32,515 of the 60,559 requests that gave up in a later `rejoin`.
Three costs grew with the crowd:

| Cost | For 36 members, a second |
|---|---|
| With certificates, each origin called each member, since [collectors made it worse](crowd-of-strangers.md) | 9,000 calls |
| Each origin needs each member's certificate and signed address | 9,000 proofs of 210 bytes |
| Each origin called on two members to learn that there are collectors | 500 queries |

The floor is one call to each member for each moment at which an answer may be dated. We allow 25 a second, which is 900 in all.
The proofs cannot be left out: a member must not be able to have another listed at an address that this one never had. But they never change, and anybody may pass them on.

## What stands

1. **Origins lend each other the proofs.** A collector's list names two earlier origins, and the new one fetches from those. So each serves about one other, with 15 datagrams. The first borrow from the collector, and a lender that is still waiting passes each proof on as it comes. The fourth demand goes to the member. Each origin checks all that it did before.
2. **Word of the crowd rides on queries.** Each gateway adds it to its next six, and it holds for 45 s. At 16 s, the word of five crowds among 60,000 rode 300,000 times a second. An origin that has it goes straight to a collector. The collectors' calls tell the members how many wait, so the word is renewed while the crowd lasts.
3. **Collectors share 25 calls a second** to a member, or 10 if that is short of CPU.
4. **A member calls for collectors within a quarter of a second.** Its usual measure has a memory of 2 s, and let half a second of a sudden crowd through.
5. **Collectors also count their own crowd,** since dead or overrun members say nothing. Retries and origins that hear no member use the word too.

## The gain

Simulated, one run each: a feeder of 36, 250 ranges a second from a standing start, each origin asking once, with one attempt of 3 s. The fleet also makes its usual lookups.

| With certificates | Members receive, in the last second | Failed | Median, s |
|---|---|---|---|
| 2,500 gateways, computing is free: before | 13,369 | 0 of 2,500 | 1.1 |
| With the first draft | 743 | 0 | 1.2 |
| The feeder on one core of speed 0.2: before | Its core is full | 2,355 of 2,500 | Over 3 |
| The first draft | Full | 1,544 of 2,500 | Over 3 |
| Among 1,500, with early lenders that pass on | Full | 325 of 1,500 | 2.2 |
| **And lenders in the list that precedes a give-up** | 814 | 66 of 1,500 | 1.8 |
| **And the quick measure.** The core never lags now, so it is called more often | 1,366 | 0 of 1,500 | 1.1 |

With a fleet key, among 1,000, the members received 2,200 a second before and 800 after. The median went from 0.60 to 0.79 s, which is the price of fewer calls, and p99 from 1.3 to 1.2 s. Those runs had 20 calls a second.
Among 300, each of 24 members received 66 and 121 datagrams a second at 150 and 400 ranges before, and receives 31 and 37.

### The first half second

That half second overran the core for five. If the machine then died within 8 s, as it does in one storm of five, its neighbors [waited 20 s for it](overrun.md#what-stands-in-the-way), and the feeder was refused throughout.

| With a key, on cores of speed 0.2 | A feeder of 56: failed, of 2,000 | `fernlab hosts storm`, where that machine dies: gave up |
|---|---|---|
| The first three rules | | 5,298 |
| And the fifth | 307; 657 | 5,136 |
| A quick measure of calls alone | 279; 285; 401 | 54 |
| **Of calls and of the queries that open a range** | 0; 0; 0 | 0 |
| The slow measure, with half as many collectors | 295; 434 | |

The storm is seed 31 at 1,200, with `--per-machine 60 --cores 1 --speed 0.2 --popular-on 10`. The fifth rule gains nothing there that luck would not explain, and seed 32 had a p99 of 7.5 s with it and 5.1 without. It stays since nothing else spreads word of a dead feeder's crowd.
The quick measure also takes two openings within a sixth of a second for a crowd. So a few ranges of a large feeder that draws ten a second go to a collector too, which costs each about 0.2 s, by arithmetic.

## Wrong guesses

- When a third of all demands still reached the members, we blamed lenders that were not ready, then helpers, and then collectors that took their link for slow. It was a third kind of list, which a collector sends shortly before an attempt ends. Counting the demands by their lenders showed that in one run.

## Not built

- **The members' neighbors turn the crowd away.** A query goes straight to a member from any of the 2,000 gateways that know it, so the word must reach most of the fleet in any case.
- **The collector sends the proofs.** That is 3,750 datagrams a second, and sixteen collectors have 5,000 for everything.

## What is left

- The word takes 4 to 6 s to spread, and until then each origin asks two members. A core of speed 0.15 is still overrun for 4 s by a crowd that begins at once.
- The word is only as quick as the fleet is busy. It does not spread in a fleet with no other queries.
- Chains of several datagrams are not lent.
- Origins of earlier releases know neither lenders nor the word. While a fleet rolls, those ask the members for proofs, and now do so from 96 ranges a second on.
