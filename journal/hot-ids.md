# Hot ids

Bundles stand. Shields and deputies were last in 8ef3dc8, and became sparing and [keepers](range-search.md).

## Problem

Under field load at 60,000 the top id draws 1,500 lookups a second, and about 30% of all lookups go to ids that one radio cannot
serve with copies. The first version gave up on 75% of a hot id's lookups. P1 rules out caching: each answer needs word given after
its request began.

The worse case was one that we had not foreseen. When a district dies, the lookups for its ids go on, are retried for 10 s, and all end at one or two
flanks: tens of thousands a second, into the links that the repair needs most. Flanks were taken for dead, and 30 living gateways were evicted.

## The rules

| Load | What happens |
|---|---|
| Replies take about half the budget | The gateway *bundles*: it sends one report and a list of up to 20 origins to one of them, which tells the rest |
| Queries take two thirds of the link | It issues a *shield*. Whoever knows it from a neighbor's view now sends such queries to that neighbor, its *deputy*, which gathers them and asks once |
| A deputy is swamped | Its own neighbors gather too |

## Options

| Option | Why not, or why |
|---|---|
| The target answers in batches through a helper | Fixes its uplink only. 1,500 queries of 110 bytes do not fit its downlink |
| Combine at the last hop | 1,200 gateways are the last hop |
| Broadcast the hot ids to the whole fleet | Saves a hop, but we estimated it at ten times the datagrams that it saves |
| Deputies, told to all who know the target | Built. One mechanism serves an id, a gap and a feeder, as a deputy just runs an ordinary search and relays its proof |

Only the last was built. The others were ruled out by that arithmetic. Who the deputies are was then decided twice.

## First design: appointed deputies

A hot gateway named 6 to 32 distant gateways, and sent the list to all who knew it. `536fcf6` is the last commit with this design.

Simulator, 8,000 gateways carrying the load of 56,000, district storm, seed 1. That concentrates the crowd more than the real fleet does.
These steps were not committed one by one; `49bc9cf` is their result.

| Step | Storm p99, ms | What we saw |
|---|---|---|
| Neighbors as deputies, and a second tier that gathers too | 920 | The gateways next to the target shed most. Gathering does not help them, as each asker still needs a datagram |
| They batch to a deputy instead, and ask deputies for receipts | 8,312 | Collapse: busy deputies were struck off |
| No receipts; distant hints as deputies; a shield spreads to whoever still sends | 961 | The flanks never finished repair |
| A flank that is mending stops its queries; each neighbor's neighbor is told once, not by every common neighbor | 821 | The shields themselves had been flooding the flanks |
| Replace a deputy when its polls stop; fewer repeated alarms | 634 | The storm no longer shows. The worst window is the first second of load |
| A deputy gathers before its appointment arrives; size the first shield from the spacing of arrivals; correct old editions | 503 to 546 | |

In the scattered storm, repair takes half of every budget for four seconds, and hot gateways fell behind (934 to 958 ms). We guessed that
they needed more deputies, or fewer polls, and swept both: loads of 0.25 to 0.5 budgets a deputy and 0.45 or 0.65 for polls gave 684 to
850 ms with no trend. What mattered was letting a busy gateway put off routine news to its neighbors by 0.7 s: 703 to 705 ms.

At 60,000 the flank never issued its shield, because it still forwarded to dead hints and so never counted itself the end of the route. It now
counts those too.

A hot target used to pass its overflow to a deputy, which brought it back. The independent check called that a loop, rightly. With that and a few other fixes, the hot id's
storm p99 went from 643-743 ms to 746-821 ms, and we took that.

When the gap was mended at last, some 30,000 waiting lookups came back at once, and dead feeders were still refused 20 s after the storm. Two tiers of gathering, which we had removed
as useless for a live id, are what this needs. They did nothing at first: the flooded flank took its lost polls for dead deputies and kept appointing more, and deputies dropped
other gateways' polls along with single queries. With those mended the backlog clears in about six seconds.

When two thirds of a hot id's deputies are cut off, replacements drawn from hints are mostly dead too. Taking neighbors that were just heard, during a storm, brought an interleaved
split from 1,358-1,566 ms to 1,252-1,458 ms, and left the scattered storm where it was (603-883 against 700-859 ms).

The design review found that a shield whose deputies all died swallowed every lookup until it expired, since the polls that would show the demand stop too.

At 60,000 it ended with a storm p99 of 0.52 to 1.14 s, and 1.11 s for one id at 2,000 lookups a second.

## Second design: the neighbors are the deputies

Sorting slow lookups by second and by the target's rank showed what was left. In the first second of a scattered storm the four hottest ids had a p99 of 1.4 s. A fifth
of each list was dead, nobody but the subject could tell, and its corrections crossed the same dead gateways. Half of the code sized, replaced and corrected those lists.

But whoever knows a gateway knows it from a neighbor's view, and probes that neighbor anyway. So no list is needed: go through the neighbor. The first attempt above had tried neighbors
and failed, because the load on them is very uneven and each answer took a datagram. Bundles remove that limit: a gateway that is short of budget sends one report and a list of
origins to a courier. They also let a subject answer about 700 queries a second with no shield, so only five or six ids need one, not thirteen.

Simulator, 15,000 gateways with the load of 60,000, scattered storm, seed 1. The window is the storm's first 6 s, so these figures run higher than storm p99 does.
`9ed19e3` has the variants, each behind a switch.

| Variant | p99, ms | Kept |
|---|---|---|
| Bundle whenever eight replies are queued | 729, at 5 s | No. It counted replies that could have left at once, so couriers bundled again |
| Bundle only what cannot leave now | 568 | Yes |
| A deputy with up to 3, or 1, waiters passes them on and does not poll | 568, 538 | No. Never passing them on gave 522 |
| Half as many polls | 542 | No |
| The courier is one of the origins, not a neighbor | 486 against 532 | Yes. A hot gateway's neighbors are its deputies, and the busiest gateways around |
| Bundle from 45% of the budget, heavy polls from 60% | 458 | Yes. Bundles then never wait for repair's half |
| More eager retries, with receipts | 781 against 729, at 5 s | No |
| Receipts from deputies for retries, or for all | 869, 944 | No |
| Three copies during a storm | 943 | No |

We had expected more redundancy to help, since a fifth of the deputies are dead for a second. Each form of it made things worse: what limits a hot id in a storm is budget, not loss.

Renewals at first held lookups up by 130 ms every 3 s, as 46 notices went ahead of them. Only news is sent at once now.

For a while receipts shared the notices' queue. That starved the notices beside a dead district, and the flood there lasted 3 s and not 1 s.

## A dead district

Its lookups are retried for 10 s, and by then 40,000 are waiting for one gap. Gatherers park them, and answer them when the gap is mended.

| Option | Exact, at 15,000 | Result |
|---|---|---|
| Poll the flank at the usual pace | 7.2 s | It spent its budget on futile answers |
| Each gatherer backs off while its polls fail (`e678a55`) | 6.0 to 6.4 s | Simpler, but too slow to start |
| The shield says that the gap is mending | 5.1 to 5.4 s | Kept |
| Also spread the retries over more first hops, and gather at all of them | 5.8 to 17.2 s | The hints just past a gap are all beside its flank, so nothing was spread |
| Also shield a wide gap before its crowd comes (`fbf22e4`) | 6.0 against 6.5 s, at 60,000 | The crowd at the flank was the same: it comes from gateways that do not know the flank. Dropped |

What did shrink the backlog was asking less: once for each of a client's retries, in a large fleet. At 60,000, ranges were then complete again 15.4 s after the storm.
Gathering at every holder of a mending shield, and polling a deputy three times as often as the flank, made that 12.8 s. Spreading retries over the near side of the gap (`b18c97b`)
gave 14.6 s by itself. Neither that nor sending fewer copies from slow links helped a fleet of 24,000 slow radios, whose repair took 31 s before and 40 s with each.

A full gatherer used to drop its oldest waiter. At 700 queries a second each was dropped before the answer to its poll came, and the backlog never drained. It now drops the newest.

## Popular ids side by side

If popularity follows id order, half of all lookups go to 64 adjacent gateways, which are one another's deputies. With 30,000 gateways under the load of 60,000, the first design gave up on
46,285 lookups and had a p99 of 10 s when calm. The second gives up on 17, with 1.1 s when calm and 1.7 s in a scattered storm. Preferring deputies that have no crowd of their own made that 2.0 s, and was dropped.

## The limit

P1 needs a chain of messages from the request to the target and back. We looked for a way around it with heartbeats and measured round trips, and there is none without
synchronized clocks or a known least delay. For the hottest id that chain has five legs, a wait for the next poll and often a courier: about 300 ms at the median and 390 ms at p99. It draws
9% of field load, so it sets the fleet's p99, in a storm as in calm.
