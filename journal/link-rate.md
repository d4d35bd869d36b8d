# Finding the link's rate

## Problem

The default budget is sized for 1 Mbit/s. A gateway that fills a 128 kbit/s radio loses its own probes, and living neighbors are evicted. With no estimate
at all, an early `slow-radio` at 1,000 was never repaired: 34 living gateways evicted, 25 denials, 910 MB sent. With one it took 10.3 s and 191 MB.

The opposite mistake costs as much. Release 0.2.0 (8ef3dc8) took any one-way delay above an edge's baseline for a queue. In `weather-scan`, where no queue drops anything,
its gateways spent a tenth of their time believing in under half their rate, and that is a quarter of those in the weather. One such member holds up every range of its feeder.

## Options

| Option | Why not, or why |
|---|---|
| A setting | A fleet mixes links, and a wrong setting is unsafe |
| Timed trains of padding, or the spacing of arrivals | Not built. Padding is metered, and a policer or a radio that bundles frames shows no spacing |
| Loss alone (8451fd6) | A link is full for seconds before it drops. `slow-radio` took up to 57 s to repair, against 12.5 |
| A filter over 14 rates and a table of seven weathers, fed by one-way tallies (8ef3dc8) | Finds a steady overload in about a second. But weather that is not in the table is a slow link, and pacing never refutes that |
| Each guess learns its own weather | Immune to weather only if it learns fast, and then it takes a standing queue for weather too. Tried on the test link and never committed |
| **Guesses predict each probe's delay; what none predicts is one shared weather** (2fc466c) | Needs only round trips, so the tallies went, and a Sync is two bytes shorter |

`pacer/capacity.go` runs a queue for each of 12 rates over the bytes actually sent. A probe that leaves behind a burst should be late on a slow link, and one that leaves
in a gap should not. Weather delays both. So the evidence is the contrast, and bursty traffic brings it for free. Steady traffic has none, so a busy slow link is left to drain after 1.2 s at its limit.
Without that pause 71 checks on the test link failed, against 21: the standing queue crept into the weather, and the rate climbed away.

| At 400 gateways, on the new answering layers | Old filter | New |
|---|---|---|
| `weather-scan`: time spent believing in under half the rate | 10.6% | 1.1% |
| The same run: requests given up; live p99 | 39; 3.3 s | 5; 1.4 s |
| `slow-radio`: links found, over the run; storm p99; repair | 25%; 4.6 s; 6.7 s | 61%; 5.8 s; 8.2 s |
| Checks that fail on the test link with 15 seeds in place of the five that the tests use | 1 | 4 to 7, over the last few changes |

Those are single runs, and the constants were fitted on the test link and on `weather-scan` at 300. The new filter is slower to find a steady overload (2 to 6 s against 1 to 4),
and slow radios pay for the pause and for rates that are named too low. With the filter switched off, `slow-radio` at 300 did as well as with it: at that size the queues seldom overflow.
It is no smaller than the old one, which we had hoped for.

## What failed

| Symptom | Cause | Change |
|---|---|---|
| Most fast links in `mixed-links` were slowed after a cold start | The first echoes of a burst come from the nearest peers, so the later ones looked like a queue | An edge's first round trip only sets what is usual for it |
| A fifth of the fast links in `narrow-scan` were slowed | Their slow peers' queues | A Sync says whether its sender is slowed, and a fast link ignores those: under 1% |
| Gateways at the rim of the weather were slowed | Late echoes of a burst always arrive under more load than early ones | Predict from the load when the probe left |
| A busy gateway whose paths grew by 0.6 to 3 s sank to 4 kB/s | Part of the step was left for a queue to explain | No guess explains more than 400 ms, and a step far beyond is all weather |
| The weather's delay flew about under jitter | It jumped on any outlier | The jump grows with the fourth power of the surprise |
| A shared uplink was never found | The free downlink kept refuting it | A kind of guess in which only the uplink queues |
| Living gateways behind a block, or after a fade, were evicted | They took the lost tries for a slow link | Relayed echoes, those after six tries and those across a fade give no reading |
| Repair alone never raised a rate | It is paced below the load that counted as a test | A lower threshold |

These did nothing, or harm: swinging the pace by 40% for contrast; pausing a link that is merely lossy (a tenth of its throughput); ignoring the first readings after a change of weather;
and forgetting a rate under light load, which took `narrow-scan` from 151 requests given up to 259.

## A shared channel

There the others cause a gateway's loss, so loss hardly follows its own load and the filter finds no rate. A count of bytes by message showed the collapse.
A calm gateway sends 0.35 kB/s, and its part of a channel is 2 to 5. After a storm it sent 6 to 8 for as long as we watched, and over half of that was
retries, echoes, calls to helpers, relays, probes for readings and notices that its link was full. Each of those grows with loss.

So a second, blunt rule stands beside the filter (`pacer/jam.go`). Every echo says which try got through. When too many are lost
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
A higher threshold for all brought evictions back on shared channels. What tells the two apart is the company: a jam slows most of a gateway's neighbors too, and weather hardly any.
So a cut needs one try lost in four among slowed neighbors, one in three while joining, and over half on a link that seems fast. Among fast neighbors the ceiling also rises without prompt echoes. That took the 340 to 12.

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

## A link that slows under load

The first late probes raised the weather's variance until no reading counted, and the standing queue then became the weather's mean.
The first figure is for a drop to 128 kbit/s under 190 of load. The others are at 600 gateways, on two or three seeds.

| Cap on the variance | Seeds of 40 that send over 1.2 times the link | `weather-scan` given up | `storm-weather` given up |
|---|---|---|---|
| None | 6 | 0 | 4 |
| 0.3 on each reading's share | 0 | 4 | 17 |
| 0.6 on each reading's share | 2 | 0 | 10 |
| 0.3, while probes come late behind over 144 kbit/s | 1 | 0 | 6 |
| 0.45, likewise (fbd38dd) | 1 | 0 | 6 |

None is kept, so this fault stands. At 1,000 gateways the last one broke a promise in 7 of 24 runs of `weather-scan`, against 0 of 12 without it. Left out of lossy weather (c0ba554) it broke none of 26.
We then removed it (902a628) as the suspect for repairs of 15 to 20 s in large storms. That was a wrong guess: they still occur without it, and one had occurred before it. The form in c0ba554 is worth restoring.

## Where it stands

At 1,000 gateways, seed 101 unless stated, against 0.2.0 with its own client. The new figures include the new answering layers, which earn most of the gain.

| Scenario | Given up, then and now | Exact after, then and now |
|---|---|---|
| `weather-scan` | 7,099; 200 | |
| `narrow-scan` | 2,027; 83 to 207 over three builds | 28 s; 17 to 19 s |
| `slow-survivors` | 247; 53 | 36 s; 23 s |
| `slow-radio` | 13; 12 to 26 | 13 s; 13 to 16 s |
| `shared-channel`, seeds 101 and 102 | 18,011 and 4,175; 1,439 and 890 | Never, with 3 and 9 of the living evicted; 28 and 30 s, with none |

In an earlier run of that `weather-scan`, 330 gave up, and 94 with filter and jam both switched off. So the estimates still cost something there.

## Limits

An overload that begins with no change in the load, and never pauses, can pass for weather. Only a jam then ends it, once half the tries are lost.
In the first 15 s of heavy weather, gateways under load still believe in under half their rate for 3 to 6% of the time.

Trying the leads from inside an outage last was a trade-off. At 8,000 it took `slow-radio`'s worst repair from 33.2 s to 16.8 s, and `storm`'s
from 4.3 s to 5.2 s, so only a slow link did it. With rates known it was removed (0d41024): three seeds at 8,000 took 17.4, 18.0 and 14.9 s without it, and 17.1, 14.9 and 15.7 s with it.
