# Finding the link's rate

## Problem

The default budget is sized for 1 Mbit/s. A gateway that fills a 128 kbit/s radio loses its own probes, and living neighbors are evicted. With no estimate
at all, an early `slow-radio` at 1,000 was never repaired: 34 living gateways evicted, 25 denials, 910 MB sent. With one it took 10.3 s and 191 MB.

The opposite mistake costs as much. Release 0.2.0 (8ef3dc8) took any one-way delay above an edge's baseline for a queue. In `weather-scan`, where no queue drops anything,
its gateways spent a tenth of their time believing in under half their rate, and that is a quarter of those in the weather. One such member holds up every range of its feeder.

The filter of 0.3.0 mended that, but learned a rate only under load, and forgot it when idle. A minute into `slow-radio` at 1,000, 28% of the radios took themselves for fast, and the median believed 238 kbit/s of 128.
Each restart began at 1 Mbit/s. It also took a full downlink for a slow uplink: a seed of 12,000 returners cut what it sent to a tenth, and was evicted.

Giving each gateway its true rate, as a bound, took `slow-radio` from 208 MB to 131, and from 175 links over 100% to none. So the estimate was worth replacing.

## Trains

A gateway sends up to 23 padded knocks at once, 8 kB in all, each to another neighbor (86bb861). The only queue that they share is its own uplink's.
Each is 15% of the bytes ahead of it, which is the precision of a reading. The padding is trailing zeros, so 0.3.0 echoes them too, and the wire is unchanged.

- **A shallow queue drops the tail.** What passed, over 200 ms, is the rate. Jitter cannot hide that. The tail counts only if the loss among the others would take it less than once in 100 times.
- **A deep queue delays each by the bytes ahead.** A line is fitted to that, and three standard errors come off its slope. Weather moves all alike, and so has no slope.

A train that the budget cut short [proves no link fast](bugs/n-short-train-passes-for-a-fast-link.md). A fast link is measured once. A slow one is measured again until two trains confirm the rate, and then every 6 hours. On an idle link those can only raise it, since other traffic can only lower a reading. Any link is measured when it has held the gateway back, or has been in trouble under load, for 2 s.
The rate is saved, and `link_kbit` replaces it.

Packet pairs and CapProbe time two packets to one peer, which measures the narrower of two links, and 250 ms of jitter drowns it. BBR's delivery rate and LEDBAT's delay both need a flow that fills the link, and a gateway has none until the storm.

| Option | Why not |
|---|---|
| Only a setting | A fleet mixes links, and a wrong setting is unsafe |
| Loss alone (8451fd6) | A link is full for seconds before it drops. `slow-radio` took up to 57 s to repair, against 12.5 |
| A filter over 14 rates and a table of seven weathers (8ef3dc8) | Weather that is not in the table is a slow link, and pacing never refutes that |
| Guesses that predict each probe's delay, with one shared weather (2fc466c, in 0.3.0) | As above. It also paused a busy link for a sixth of the time, for contrast |

At 500 gateways, every radio of `slow-radio` knew its rate before the storm: 123 kbit/s at the median and 162 at p99, for 128. On 64 kbit/s with 355 ms of delay it was 61 and 70. No fast link was slowed.
A real node, shaped to 96 kbit/s, measured 103.

These are requests given up, each change by itself, on early builds. One seed's figure can double between builds.

| Change | Where | Before | After |
|---|---|---|---|
| Trains, and the saved rate | `narrow-scan` at 2,000, seeds 1 and 3 | 292 | 103 |
| | `mixed-storm` at 2,000, seeds 1 and 3 | 494 | 195 |
| | `slow-radio` at 2,000, seed 1 | 63 | 21 |
| | `slow-survivors` at 2,000, two seeds | 129 | 115 |
| | `links-random` at 1,000, four seeds | 6 | 7 |
| Unpaced echoes no longer use up the lookups' part of the link | `mixed-storm` at 1,000, four seeds | 454 | 114 |
| | `narrow-scan` at 1,000, eight seeds | 706 | 558 |
| Only fragile neighbors speak for a jam, not all slow ones | `mixed-storm`, likewise | 241 | 114 |
| | `narrow-scan`, likewise | 547 | 558 |
| Trains under load as well as when idle | `narrow-scan`, likewise | 653 | 558 |
| | `slow-radio` at 1,000, two seeds: repair, s | 11.1 | 13.1 |

The last is a cost, and is paid so that a link that changes is followed. With no jam rule at all, `narrow-scan` evicted the living in two runs of four, so that stays.

| What failed | Cause | Change |
|---|---|---|
| A deep buffer passed for a fast link | Each neighbor's last round trip had met another queue, and the scatter hid the slope | A round trip that rises only slowly |
| The tail of a train on a longer path counted as dropped | It came after the deadline | Each echo extends the wait |
| A fleet of six slow gateways refused requests in 25 replays of 60, against 2 | With so few neighbors, a train measures their links too | Seven neighbors at least: 6 of 60 |
| Junk in the rate lasted for hours on an idle link | Nothing measured it again | A check value |
| `storm` at 2,000 repaired in 5.3 s, not 3.8 | The first train held echoes for 260 ms, and all neighbors took that for loss | Only lookups wait for a train |
| Three settled fleets in 16,000 sent over 400 bytes a second | A train a minute is 100 of those. Slow gateways also disturbed each other's readings, and so began anew | Two confirmations, and no fall when idle. Their replays went from 54 failures in 72 to none |

A fault case then denied a gateway on one of its seeds, as it had on 86 of 19,500 before. A gateway that had restarted knocked on its old neighbor, and got echoes with a brief header, which it could not open.
Those now have a full one, and 2,500 seeds denied nobody.

The searches on this change: `walls` 0 denials in 16,000. `lifelines` 8 in 1,000, against 11 in the first 919 of the same seeds without it. `links,pairs,watchers` no denial and 25 refusals in 4,000, against 1 and 32. Known hard cases 5 in 1,280.

## A shared channel

There the others cause a gateway's loss, so loss hardly follows its own load, and a train finds the whole channel's rate. A count of bytes by message showed the collapse.
A calm gateway sends 0.35 kB/s, and its part of a channel is 2 to 5. After a storm it sent 6 to 8 for as long as we watched, and over half of that was
retries, echoes, calls to helpers, relays, probes for readings and notices that its link was full. Each of those grows with loss.

So a second, blunt rule stands beside the trains (`pacer/jam.go`). Every echo says which try got through. When too many are lost
and the round trip is over 250 ms, the gateway cuts its *ceiling* to what it still receives, or by half, down to 1 kB/s.
The ceiling rises by 12% at a time under load, but only doubles in two minutes without. A gateway that has one says that it is *fragile*, and
[is judged with more care](failure-detection.md#the-rules).

| Step, on `shared-channel` at 400, seed 2 (3.2 kB/s each) | Given up | False verdicts, with the cold start |
|---|---|---|
| Loss read from the tallies, and a ceiling that is gone in 8 s | 2,093 | 153 |
| More care with all suspects, but the same ceiling | 3,127 | 35 |
| A ceiling that stays | 1,817 | 29 |
| Loss read from all echoes, since new edges have no tallies | 1,081 | 47 |
| New gateways start near a cut, and do not relay in a jam | 1,071 | 3 |
| One cut for each round of tries, and rises only on prompt echoes | 779 | 0 |

Other parts of the core changed between some rows. These did not work:

- A threshold of one try in three. In `storm-weather` 9% of the gateways took a ceiling, and the first verdict came after 4.6 s instead of 3.4.
- Calling every new gateway fragile. Its far neighbors kept that word for a minute.
- One try a request among jammed neighbors. It saved a seventh of the give-ups at 16 kbit/s a gateway, and roll calls took the room.

In 0.2.0, at 1,000 (seeds 7201 to 7220) no answer was wrong, but 2 to 61 living gateways were evicted in a run, and 3 to 60% of the requests gave up.
There the largest feeder has 17 to 33 kbit/s for each gateway. A join costs about 40 kB each way, so a feeder of 60 that returns at once needs 20 s of a 1 Mbit/s channel
with nothing else on it. Meanwhile those outside keep calling and asking: one such downlink of 130 kB/s was offered 500. They see little loss overall, so they do not hold back.

### Weather against jams

Weather at both ends loses a try in three, which is too near a jam's two in five. Seven of 400 gateways that took a ceiling in weather never left it, and cost `weather-scan` 340 requests.
A higher threshold for all brought evictions back on shared channels. What tells the two apart is the company: a jam takes in most of a gateway's neighbors too, and weather hardly any.
So a further cut needs one try lost in four among fragile neighbors, one in three while joining, and over half on a link that seems fast. Among fast neighbors the ceiling also rises without prompt echoes. That took the 340 to 12.

### What fills a channel

We had assumed that its members do. A count on the fullest channel showed that they were down to 4 kB/s each, while outsiders offered its downlink 350 of its 130 kB/s.
A third of that was relayed. Loss makes a peer try a relay, the best relay is the target's neighbor on the same channel, and the path then lasts until a three-way test gets through.

| On `shared-channel` at 400, seeds 2 and 3 | Given up | Exact after the return |
|---|---|---|
| Before | 240, 193 | over 40 s, 16 s |
| No relays at all, as a bound | 210, 149 | 28, 12 s |
| More frequent tests of the direct way | 242, 258 | over 40, 17 s |
| A jammed gateway seldom adopts a relay's path | 152, 279 | 30, 14 s |
| **Seven in eight relayed tries go directly, if either end or the relay is fragile** | 176, 191 | 32, 15 s |
| **And lookups may save up a second of the ceiling** (1.5 s now) | 82, 180 | 31, 14 s |

Not handing ranges to a "better placed" neighbor, where either end is fragile, later took seeds 2, 3 and 5 from 498, 167 and 120 given up to 308, 63 and 86.
Asking for collectors sooner, and fewer notices to spare, changed little.
What is left is calls from outside to members that do not answer yet, at 100 kB/s, and the verdicts, which take over 10 s where links are fragile.

### Sparing the downlink

A count of each channel every 4 s showed that the ceilings work on the wrong direction. At the height of a storm the uplink was offered 65% of its rate, and the downlink 130 to 180%.
Nearly half of that was repeated tries of members that were still being heard. Only the senders can relieve it.

| At 500, seed 8 | Given up |
|---|---|
| Before | 4,501 |
| A fragile neighbor that is still heard is tried every 1 s; 2 s; 4 s | 2,020; 1,404; 835 |
| With 2 s, a narrow gateway also sends no word of popular ids | 542 |
| Both, with 4 s, and only if the neighbor also states loss (8ed95d8) | 1,564 |

The last condition keeps the gap from joiners on long paths, which also call themselves fragile. At 1,000 that change gave up fewer in each of ten seeds, 35,257 against 56,555, and repaired within the phase in 5 against 2.
It is merged as 9127296. Its price is that the verdict on such a neighbor comes up to 7.5 s later. `storm` at 60,000 is the same with it, to the last digit.

These gained nothing: the same gap for silent neighbors too (4,809), or only while they say that they are jammed (4,494); a ceiling of at least 2 kB/s; and charging lookups three times over in a jam.
Deeper cuts made it worse. Ceilings for outsiders with fragile neighbors, and no trains or extra probes in a jam, each saved a quarter on three seeds at 1,000, which is within the noise. None of these was committed.

## A small budget

With 8 datagrams a second, the lane of notices held half a minute of bundles, so nearly every request about such a gateway gave up: 720 to 850 in each `small-budget` at 300.
Both lanes of lookups now hold half a second at most, and seeds 1 to 8 gave up 2 in all. What remained were the seconds in which such a gateway told all its neighbors to spare it. Without those notices, seeds 1 to 12 keep every promise. Holding bundles back until the lane was empty did no better.

## Sparing a slow gateway

These figures are from 0.2.0.
In `slow-survivors` seven 8 kB/s links were offered 110 kB/s, two thirds of it queries, and most of those only passing through or after a flank's claims.
The senders know the survivor from a neighbor's view. They are about 700, so it cannot tell them itself, and a missed receipt turns each away for only 4 s.
Its neighbors tell them instead, on their fast links (`Detector.OnSync`). They then send it only what needs its own word, and its neighbors give its claims.

| Step, at 1,000, seed 2 | Given up | Exact |
|---|---|---|
| Before | 1,433 | 72 s |
| Spared | 784 | 38 s |
| Its lane holds half a second and not six, lookups of it go first, and it takes over others' verdicts | 350 | 29 s |
| A third try reaches it after all, since junk can spare anyone | 521 | 35 s |

Rationing the queries that do need its word, to one in 3 s from each sender, cut the lookups given up from 133 to 37, but ranges over it then never all completed.
Slower calls and later news to it gained nothing. At 8,000 (seed 2201) the fleet is exact after 59 s, where it never was.
What is left is its own repair. It loses nearly all its neighbors, and tries hundreds of the dead to find the new ones, which fills its uplink for half a minute.

## Where it stands

These builds also have the quicker verdicts and the merged crowds. The figures of 0.3.0 are from other runs, most of them on other seeds.

| Scenario | Seeds | Given up | Living evicted | Repair | 0.3.0 |
|---|---|---|---|---|---|
| `slow-radio` at 60,000, on an earlier build | 77001 | 33,766 | 1, and nobody denied | 44 s | 258,015 given up, 185 evicted, never repaired |
| `slow-radio` at 2,000 | 8801, 8802 | 21 | 0 | 12 and 13 s | |
| `links-random` at 1,000 | 8801 to 8810 | 47 | 0 | | 495 given up |
| `shared-channel` at 1,000 | 8801 to 8810 | 56,555 | 151 | Within the phase in 2 | 147,254 given up, 1,102 evicted |

`links-random` was not run at 60,000. Seed 9101 of `storm` at 60,000, which had evicted its seed, evicted nobody.

**`shared-channel` is a miss, and has gone back.** On seeds 8801 to 8808, 35dcf1d, just before the trains and the quicker verdicts, repaired within the phase in 5, evicted 6 and gave up 35,921.
Now it is 2, 116 and 37,708. We did not find which change did that. The old filter took most members of a channel for slow, which may have helped them. With 8ed95d8 it is 5, 42 and 24,947.
Most of the rise came with the quicker verdicts or after them: 22279e9 evicted 47, and 1e95316 evicted 103. The final build evicts 40 and gives up 26,532, against 43 and 48,371 for 0.3.0 in its own lab, far fewer than the table has for it. We did not find out why the two differ, and quote the smaller.

Seed 110 of `storm-random` at 1,000 is in collapse on every build. With trains it gives up fewer (15,000 to 28,000, against 32,000 to 38,000), but evicts 4 to 35 of the living, against 1 or 2.

## Limits

- A train cannot fill a link over about 330 kbit/s, nor a policer that lets 8 kB pass. The jam rule or `link_kbit` has to cover those.
- A queue is taken to hold 200 ms. A fast link with a far shorter one is underrated.
- The downlink is taken to be as fast as the uplink.
- A gateway with no saved rate sends at the full budget until it has seven neighbors. One that never has so many, as in a fleet of ten, is left to the jam rule.
- 0.3.0 does not time how long it holds the echo of a knock, and may state up to half a second. Among such neighbors only a dropped tail is seen, not a deep queue. That was read in its code, and not run.

Trying the leads from inside an outage last was a trade-off. At 8,000 it took `slow-radio`'s worst repair from 33.2 s to 16.8 s, and `storm`'s
from 4.3 s to 5.2 s, so only a slow link did it. With rates known it was removed (0d41024): three seeds at 8,000 took 17.4, 18.0 and 14.9 s without it, and 17.1, 14.9 and 15.7 s with it.
