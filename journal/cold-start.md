# Why a full fleet could not start

**Problem.** With release 0.5.0, 52,000 gateways on one machine of 32 cores never joined. On 320 cores they joined, and were not at rest after 150 s. The manual said that 60,000 fit on 32.

The lab's warm-up on real sockets is a cold start: disks are empty, and only the true neighbors are planted. The simulator's warm-up also hands out the roster, which is why it never showed this.
So the simulator was given the same start, and real gateways were run at the same 1,600 to a core: 8,000 on five cores. Datagrams were counted by their first message.
All figures are single runs on a virtual machine that others kept full, and whose host took up to a quarter of the cores. Real times are therefore long, and vary by a third.

## The roster grew with the square of the fleet

In the simulator, with no limit on CPU, on 0.5.0. Traffic is for one gateway.

| Gateways | All joined, s | At rest, s | Roster: datagrams; kB | All else: datagrams; kB | CPU-seconds | GiB |
|---|---|---|---|---|---|---|
| 1,000 | 6 | 14 | 98; 21 | 180; 25 | 8 | 0.2 |
| 2,000 | 6 | 16 | 153; 39 | 198; 27 | 28 | 0.5 |
| 4,000 | 7 | 20 | 249; 74 | 221; 30 | 89 | 1.4 |
| 8,000 | 7 | 32 | 444; 150 | 267; 35 | 314 | 3.9 |
| 16,000 | 7 | 51 | 992; 328 | 366; 43 | 1,241 | 15.3 |

Each gateway gossiped its neighbors and pulled from others at random, so it sent about 20 bytes for each id, where the list takes under 2. Every id rebuilt a piece of 2 kB, and no two rosters shared any.
The time to rest doubles with the fleet even though CPU is free, since a pull takes a round trip for each page. That alone gives about 150 s at 52,000, and is the failure on 320 cores.
[The new roster](roster-spread.md) is built once.

## Three loops fed on a late processor

The roster was the first suspect for the other failure too, and that guess was only part right. With no roster at all, 8,000 on five cores still did not settle.

| Build | Joined | After that |
|---|---|---|
| 0.5.0 | None in 70 s | Each sends 6 Syncs, 2 introductions and 2 rounds of gossip a second. Lag stays at 1.2 s |
| No roster | Half in 70 s | Introductions, and searches for suspects, keep growing |
| Also no introduction of a lagging neighbor | All in 36 s | 3 to 5 notices a second go on for 15 s |
| The new roster, with that | All in 33 to 47 s | The notices go on, and the roster takes 45 s more |
| Also no news of a lagging neighbor's pace | All in 47 s | The notices come in waves |
| Also no word that a lag is over, until it has been for 8 s | 99% in 42 s, and the last in 68 s | No notices. The roster was a third built at 72 s, when the run was stopped |

- **Introductions.** A neighbor's first round trip includes its wait for the processor. At 1 to 2 s that passed for a very slow link, and a gateway introduces each such neighbor to its kin once a second while others around it are lost.
- **Paces.** A gateway's cost includes its lag. Each time that moved a neighbor to a slower pace, all neighbors were told, which added to their lag.
- **"The lag is over"** went to all neighbors at once, from every gateway of the core. That brought the lag back, which was told to all again.

## Founding waits for stragglers

With three seeds for all and no planted neighbors, the fleet was founded after 15 s at 1,000, 23 s at 2,000, 42 s at 4,000 and 46 s at 8,000.
A handful of gateways get no answer from any of the flooded seeds, and word of one such holds the whole fleet for up to 45 s. Renewing that word probes every neighbor about every 4 s.
At 4,000 that was 358 probes for each gateway, and word that the fleet was adrift 300 more. It sent 2,000 Syncs in all, against 220 with planted neighbors.

On full cores the tree never reports rest, so founding always takes its fallback of 21 s. That showed from 400 gateways to a core.

## The rig

A datagram costs 45 to 55 µs in all on those cores, of which the kernel takes a third. The profile is otherwise flat. A gateway needs about 270 Syncs to prove its neighbors and join, and sends about 400 when it lags.
So 1,600 to a core need over 20 s of pure CPU before any loop adds to it, and a gateway gets a turn only about once a second. That is near the 2 s after which it gives up its neighbors' proofs and starts again.

## With all that, 52,000 still did not start

At 4fbabda5, on 32 cores, `fernlab generate idle --gateways 52000` and `fernlab run D --out O --per-process 6500` started all in 17.8 s. 51,646 tables were exact 17 s later, and then that fell to between 30,000 and 46,000.
None had joined until about 100 s. It stalled at 24,955 joined and about 39,900 exact, and was stopped at 200 s.

We played 12,000 on six cores of a busy machine, and counted each gateway's turns, stalls and datagrams by their cause. A datagram cost about 31 µs in all, and up to 90 µs at the worst.
Each row is one run, and adds to the one above.

| Build | All joined, s | Datagrams each by then | What showed |
|---|---|---|---|
| 4fbabda5 | 35 | 430 | Two planted neighbors each were dropped as junk. Each false doubt brought about 50 vetoes. No roster was trusted at 53 s |
| A fair loop | None in 32 s | | **The collapse.** Saves began, turns came over 2 s late, and each such stall had all neighbors prove themselves again |
| Four first exchanges at a time, and one save at a time | 31 | 301 | No stall, and the lag stayed under 1.3 s |
| No trains meanwhile, patience with unheard neighbors, and fewer idle turns | 31, and 97% at 26 | 233 | All were exact at 16 s, after 135 datagrams |

- **The loop was unfair.** A datagram that left the imitated link gave its gateway a whole turn, ahead of the line. So those that sent kept the others waiting. Mending only that made it worse, as all then stalled together.
- **A gateway began with all its neighbors at once,** and then told them all of its lag. One that is not acknowledged owes nobody haste, so it now goes at the processor's pace.
- **Saves took the cores.** They are put off for 20 s at most, and eight threads then competed with three loops. That is our reading of the timing: it was not changed alone.
- **Founding** spared a lagging parent for 2 s at each level of its tree. Without that it ended by the tree in three runs of three, about 10 s after all were exact. The fallback now counts from a neighbor's first word.
- **"The lag is over"** still went to all neighbors within a second, and brought back a lag of 0.8 s. Spaced by 250 ms it brings 0.1 s.

We had suspected full sockets too. Nothing was changed there.

### The roster took a round trip for every 510 ids

With those changes (7f174ea1), 52,000 on 32 quiet cores had all joined 26 s after their start, in three runs of three. 4fbabda5, run alternately, had 32,387 to 46,855 joined when it was stopped at 100 s.
But only a fifth had their rosters at 73 s. A list held 255 ids, an answer two lists while the processor lagged, and half of all questions came too early, were dropped, and waited out a round trip that had been measured in the rush.

Now a question is kept until it can be answered, consecutive ids travel as runs, and a datagram holds up to 2,048. Pulls have the same window, so a newcomer has 60,000 ids in about 4 s, where arithmetic gave 21 s before.

| 9,750 on six cores, which is as dense as 52,000 on 32 | Datagrams of ids, each | Rosters trusted at 36 s |
|---|---|---|
| Kept questions | 50 | 98%, and all at 45 s |
| And runs, and no further wait for one that a pull has overtaken | 30 | 99.9% |

In the simulator, the last of 4,000 trusted its roster after 8.5 s with kept questions, against 14.3 s (`BenchmarkColdStart`). Dropping the second question for a short stretch saved datagrams, but left only 62 to 72% trusted a second after the founding. It is now dropped only under lag.

**The aim of 30 s on 32 cores is missed.** At that density it takes about 40 s: 10 to prove the neighbors, 10 to found, and the rest for the roster. [On 320 cores](full-size.md), 60,000 were at rest within 31 s.

## Why `black-start` breaks P9 at 8,000

It is not the roster alone. With seed 1 and attempts of 3 s, 0.5.0 had 606 violations and 2,277 requests that gave up. With the new roster, and the searches of that day, it had 66 and 878. Nobody was denied.

The lab's waterfall blamed the trials of gateways that had died in the blackout, which misled us: nobody was left to try them. Without that blame it shows the cause.
For the first 40 s of the return, most of the fleet is dark, and every request about it ends at the moving front. There are about 440 such lookups and as many ranges a second, and a range asks about each of its ids.
The gateways at the front have just joined, and have no tenure yet. Power returns to about 65 a second, so each is soon passed by another, and hands on the queries that it kept. One query was seen at over 40 keepers in 3 s.
Passing on such queries is the largest item on the fullest links, and leaves no budget for the ranges. Both the load and the front's speed grow with the fleet, while the front does not widen.

That is not mended. A keeper without tenure could pass a query on at most once a second, and collectors could be chosen only among the acknowledged. Neither was tried.

On a later build it no longer shows, and we do not know which change did that. Seed 1 at 8,000 had no violation, and 72 of 363,000 requests gave up. The first 70 s of seed 2 at 12,000 had none, and 216 gave up. A range about the dark still costs about 700 datagrams.

## At 60,000, `black-start` refused ranges for 35 s

Seed 1 was stopped at 120 s of 210, after 8,700 CPU-seconds, and its record cannot be judged. Counted raw, 17,000 of the 18,400 ranges in the first 30 s of the return gave up, and none after 40 s. Lookups were answered throughout.

With 4,000 gateways, 56,000 more ids on their disks changed nothing. The 300 newcomers of a full fleet did: 873 of 10,000 requests gave up, against none. In that seed old disks return first, so the newcomers are new again, at three a second.
A roster is first trusted once it has stopped growing for 4.6 s, and none ever does.

A first try let a trickle pass for quiet, and lost: later disks bring the other newcomers in bulk, and signs of that silenced all rosters again. So we counted the rosters in each state, second by second, and who gave each sign.
These are the first 60 s of the return among 2,000, with 300 newcomers, once each:

| Build | Gave up, of 24,000 | Rosters |
|---|---|---|
| Before | 276 | None is trusted for 35 s |
| A roster has stopped growing if it gains no more than a 64th of its disk's ids, and none in bulk. A disk's further ids go out in bulletins | 84, and 2 violations | Trusted after 8 s, and silent from 27 to 43 s |
| Also no sign for a joiner that a disk lists and that was met a moment ago. **Chosen** | 4 | Trusted after 8 s. A tenth fall silent once |
| Also no sign for ids in bulk, unless two acknowledged strangers have met | 3 | None falls silent |

We had blamed the pulls for the signs. The first came from a joiner that took its fellows for a crowd that had run apart, since its newer disk listed one that the fleet lacked.
The last row was not kept: it gains nothing, and would leave a heal without a sign if a joiner were at one end of every new edge. Raising a disk's ids page by page failed a test of large merges, so they are raised after the pull, and only if there are 1,024 at most.

Among 12,000 with 300 newcomers, 3 of 122,000 gave up in the first 50 s, all in the first seconds, before anyone had tenure. That build still raised them page by page. A run at 60,000 was stopped at 52 s for want of CPU, and was not judged.
