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
2. **Word of the crowd rides on queries.** Each gateway adds it to its next six, and it holds for 16 s. An origin that has it goes straight to a collector. The collectors' calls tell the members how many wait, so the word is renewed while the crowd lasts.
3. **Collectors share 25 calls a second** to a member, or 10 if that is short of CPU.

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

With a fleet key, among 1,000, the members received 2,200 a second before and 800 after. The median went from 0.60 to 0.79 s, which is the price of fewer calls, and p99 from 1.3 to 1.2 s. Those runs had 20 calls a second.
Among 300, each of 24 members received 66 and 121 datagrams a second at 150 and 400 ranges before, and receives 31 and 37.

## Wrong guesses

- When a third of all demands still reached the members, we blamed lenders that were not ready, then helpers, and then collectors that took their link for slow. It was a third kind of list, which a collector sends shortly before an attempt ends. Counting the demands by their lenders showed that in one run.

## Not built

- **The members' neighbors turn the crowd away.** A query goes straight to a member from any of the 2,000 gateways that know it, so the word must reach most of the fleet in any case.
- **The collector sends the proofs.** That is 3,750 datagrams a second, and sixteen collectors have 5,000 for everything.

## What is left

- A crowd that begins at once still calls the members for half a second, and the word takes 4 to 6 s to spread. It does not spread in a fleet with no other queries.
- Chains of several datagrams are not lent.
- Origins of earlier releases know neither lenders nor the word. While a fleet rolls, those ask the members for proofs, and now do so from 96 ranges a second on.
