# Every gateway keeps the fleet's ids

## The problem

A range was complete once claims along the line covered it, and the line is what a storm breaks. On the baseline at 1,000 gateways (10 seeds), damaged p99 was 10 s in `reclosers` and `partition`,
and 52,367 requests gave up in `black-start`. [Tenure](tenure.md) answers for one id in about 2.5 s, but a range needs to know which ids to ask about.

## Options

| Option | Built | Outcome |
|---|---|---|
| Claims along the line | In 8ef3dc8 | The figures above |
| The flanks' tenure alone | As the fallback, for holes of over 384 ids | It is right, but waits for the flanks to meet, and a moving front keeps changing them |
| The dead's last views, kept by their neighbors | No, reasoned only | It needs no gossip. But nobody has those views after a black start, and a view can lack the newest joiner, which would be a denial |
| Rosters in shards, each kept by the kin of its prefix | No, reasoned only | It saves memory, but adds a lookup to each range and a second thing to repair. The whole list is 480 kB at 60,000 |
| **A whole roster at each gateway** | e97894e | No give-up in `black-start`; damaged p99 of 3 to 4 s in the storms, and 4.6 s in `partition` |

Only the winner and its fallback were built, so the rivals have no figures.

The roster holds ids alone. It never says that a gateway runs, nor where: each listed member still gives its own word, and each missing one is denied by tenure.
An id too many costs a lookup. An id too few could hide a gateway, so all the care goes into that side.

## Keeping it whole

- An id's first join waits until gossip has had time to reach everyone. That is the cost: about 4.6 s at 1,000 gateways, against 1.4 s. A return does not wait.
- A stored roster is never trusted until it has caught up with a trusted one. So an old or torn file costs only time.
- A hole is closed by the rosters of two other gateways. The origin's own stands in for one only if it has two neighbors or fewer.

The set is cut into pieces by content, and equal pieces are shared in memory. Without that, 60,000 simulated rosters would need 29 GB.

## What failed

- At first any trusted roster could speak. Gateways that had been deaf for a few seconds then vouched for a list that lacked a newcomer: 14 denials in 2,500 runs of the search.
  A roster now speaks only while its gateway holds tenure and no neighbor's digest differs, which left about 1 in 4,000.
- The model check found two more. After a blackout, one gateway's disk can hold an id that all the trusted rosters lack. And the wait for gossip could run out although those who had heard the news had died.
- A joiner first waited for the slowest of its neighbors' rosters. Join p99 was 13.6 s in `rejoin`. One trusted roster's word is enough, and the model agrees.

## Merges

After two fleets merged, complete ranges left out a running gateway half a minute later: 34 of 772 on 500 real processes, where one side had 40,000 more ids.
A roster that was pulling showed no digest, so those behind it saw nothing differ and went on speaking. Trust was earned once, and nothing far away could take it back.

| Option | Built | Outcome |
|---|---|---|
| Show a digest while pulling | No, reasoned only | It reaches one neighbor in 2 s, and a pull takes tens of seconds |
| Flood a timed silence | No, reasoned only | It cannot tell one roster that is behind from a fleet that is, so every returner would silence all |
| **Gossip one of the missing ids as a *sign*** | 95b1fc1 | No omission in four runs of about 740 ranges |

A sign silences only the rosters that lack its id, so it ends by itself and needs no clock. Three things give one: a pull that brings many ids, an acknowledged
neighbor that a trusted roster lacks, and a crowd of joiners that meets its first trusted roster. The third was found by the search: two saved runs denied in 64 of 80 replays before 02baed1, and in none after.
In 3,000 fresh merges no roster then hid a gateway. Five runs denied one after a block, and 14 refused a range for 10 s; the three of those that were read had round trips of 2 to 3 s.

Silence is dear, so a false sign matters. With 36 newcomers a second at 4,000 gateways, pulls overtook the gossip and passed its ids off as signs. First joins took 6.8 s for 4.9 until 9d54426.

## A new tenure needs a roster

A new tenure may have missed a survivor, whom only a roster names. Yet it closed a hole even if the origin's roster was empty, or had more ids there than the search had entered.
It now counts only as far as a trusted roster is entered. That had two costs:

- In that mass join, digests always differ, and 29 ranges gave up. So the origin's roster may be in a comparison, if the gateway has been hearing its neighbors for as long as a tenure needs (daeb4a1). Then one gave up, against none on 56ad384.
  What is risked is that the origin missed a newcomer's gossip, and that a new tenure overlooks that same newcomer, before the pull ends.
- Rosters were trusted 5 s after a founding, which took storm p99 in `start-tree` from 0.5 to 5.1 s. They now pull while the fleet waits to be founded (b1c1a42), and it is 0.8 s.

A page that began with 480 dead ids was refused, since only the roster's first ids were opened. A long page now asks its flank at once, and plans on past what that rules out (508d1c6).
With 480 or 8,000 dead, 240 real gateways are listed in 1.1 s.

## Forgetting

At the end of a generation all rosters lost trust together, and pulled every id again. Now trust is kept, and a sweep renews the living along the line, 64 in a message and 2 s an id (4345a75).

| At 5,000 gateways | 56ad384 | Now |
|---|---|---|
| Fewest trusted | None, for 30 s | 91% |
| Traffic against idle | 70 times, for 30 s | 1.35 times over the first ten minutes, and 2.4 in their worst 20 s. The sweep lasts 3 hours, and 33 at 60,000 |

The price is that an id can expire five days after its gateway stopped, where it was seven. Marking the missing instead would cost less, but 56ad384 would add them back.

A stored roster is now held back until the join, and dropped if it lacks most of the neighbors found by then. That keeps out a test bench's ids and its generation. One that is two generations old is dropped too.
A bench that has founded a fleet of its own and is then merged is a fleet like any other, and its ids last up to two weeks.

The file is still version 1, with its checksum, so a rollback reads it. On 100 real processes, half of them 56ad384, there was no denial through joins, a storm, swaps of build on the same folders and two ends of a generation.
At least 39 rosters stayed trusted, against none on 56ad384 alone, and traffic was the same.

To remove one id from the whole fleet, a third set of removed ids would be pulled like the other two, and add nothing to the digest while empty. `add` is the one way in, and `replace` the one way out.

## Bulletins, built and not merged

This was the first of two designs. [The second](roster-spread.md) has replaced gossip, and stored rosters [are no longer dropped](bugs/n-restarted-site-forgets-its-dead.md) for looking like a bench's.

Gossip tells each newcomer's id nine times, and keeps all digests apart, so rosters are compared without end. b6c5674 has the gateway with the lowest bits batch the ids once a second, and a tree carry each batch.
A tree loses about a tenth of its deliveries, so each bulletin says when the next is due, and a roster that lacks it keeps silent and asks. An id that no bulletin brings in time is gossiped.

| `rejoin`, one seed; `calm` sends 680 bytes a second | 56ad384 | Gossip now | Bulletins |
|---|---|---|---|
| At 4,000: bytes a second; first join p99 | 3,560; 4.8 s | 3,410; 4.8 s | 1,090; 5.1 s |
| At 8,000 | 5,090; 4.9 s | 5,010; 4.9 s | 1,180; 5.4 s |
| At 4,000, eight times as fast | 4,270; 4.9 s | 4,280; 4.9 s | 2,250; 8.2 s |

Damaged p99 at 8,000 was 3.9, 5.5 and 0.9 s. The rise under gossip was not traced.
The bulletins take 530 lines, for which the core has no room, and first joins are slower. It was not run at 60,000.

## A wrong guess

We expected the roster to open a range by calling all its members at once. It has no addresses, so that would be a lookup for each.
A range instead looks up two members, whose views name the rest, and uses the roster only for those whom nobody names.
