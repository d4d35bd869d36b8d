# Finding the link's rate

## Problem

The default budget is sized for 1 Mbit/s. A gateway that fills a 128 kbit/s radio loses its own probes, and living neighbors are evicted. With no estimate
at all, `slow-radio` at 1,000 (seed 5101) was never repaired: 34 living gateways evicted, 25 denials, 910 MB sent. With one it took 10.3 s and 191 MB, with no eviction.

The first estimator was a list of rules over one-way lag, each added for one symptom. Printing its beliefs showed what it missed: in `radio-feeders` no
radio at all had found its rate, since jitter of 150 ms kept resetting it as a changed path. It could not see a link that drops without queueing either.

## Options

| Option | Why not, or why |
|---|---|
| A setting | A fleet mixes links, and a wrong setting is unsafe |
| Timed trains of padding | Not built. They cost metered bytes, a token bucket lets them through, and a link changes after the test |
| Loss alone (commit 8451fd6) | Immune to jitter, path changes and a starved processor, and half the size. But a link is full for seconds before it drops, and the reports of loss are lost too. On `slow-radio` at 1,000 (seeds 1, 2) next to no gateway found its rate, and repair took up to 57.4 s against 12.5 s |
| **One Bayesian filter over delay and loss** | Each reading carries the load that it met, so late feedback needs no epochs. What the rules did by hand, telling a queue from noise, a longer path or the peer's queue, is a row of a table or a factor |

For each direction the filter weighs 14 rates against seven weathers. On a test link at 64 to 128 kbit/s, offered 300, it is near the rate in 2 to 4 s, also with 250 ms of jitter.
It then uses over 90% of the link and loses 1 to 10% of what it sends, where an unpaced sender loses over half.

## What failed

| Symptom | Cause | Change |
|---|---|---|
| A shared uplink was never found | One belief for both directions: the free downlink kept refuting it | Two beliefs |
| A tenth of the jittery radios believed in 40 kbit/s | The receiver judged lateness by its own jitter, which was small | It reports the lag, and the sender judges |
| A tenth of the fast links in `mixed-links` believed in under 200 kbit/s | A new edge could report lateness but not promptness, so slow peers were never outweighed | It reports both, unless the link is lossy |
| Living gateways behind a block, or after a fade of 1.5 s, were evicted | They took the lost tries for a slow link, and slowed down when they had to prove themselves | Relayed Syncs, and those after six lost tries, give no reading |
| After junk, a gateway stayed at 2 kB/s for 40 s | Answers used all of that, so it sent no probe and got no reading. Lifting the rate after a run of good readings missed those, and made a 30 kbit/s link drop 16 to 24% | The filter names no rate below 42 kbit/s |
| Fades of 1.4 s left a field link believing in 2 to 20 kB/s, and 6 to 24% of its lookups were refused | It retries all neighbors meanwhile, so the loss came with load | No readings for 2 s after a silence of 0.7 s in which 32 Syncs went out: under 1% |
| Repair alone never raised a belief | It is paced below the load that counted as a test | A lower threshold |
| Resetting the belief whenever "a longer path" won | A full queue looks the same, and links then dropped a third | Only a jump while both ends are quiet resets the offsets |

## A shared channel

There the others cause a gateway's loss, so loss hardly follows its own load and the filter finds no rate. A count of bytes by message showed the collapse.
A calm gateway sends 0.35 kB/s, and its part of a channel is 2 to 5. After a storm it sent 6 to 8 for as long as we watched, and over half of that was
retries, echoes, calls to helpers, relays, probes for readings and notices that its link was full. Each of those grows with loss.

So a second, blunt rule stands beside the filter (`pacer/jam.go`). Every echo says which try got through. When two tries in five are lost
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

At 1,000 (seeds 7201 to 7220) no answer was wrong, but 2 to 61 living gateways were evicted in a run, and 3 to 60% of the requests gave up.
There the largest feeder has 17 to 33 kbit/s for each gateway. A join costs about 40 kB each way, so a feeder of 60 that returns at once needs 20 s of a 1 Mbit/s channel
with nothing else on it. Meanwhile those outside keep calling and asking: one such downlink of 130 kB/s was offered 500. They see little loss overall, so they do not hold back.

## Sparing a slow gateway

In `slow-survivors` seven 8 kB/s links were offered 110 kB/s, two thirds of it queries, and most of those only passing through or after a flank's claims.
The senders know the survivor from a neighbor's view. They are about 700, so it cannot tell them itself, and a missed receipt turns each away for only 4 s.
Its neighbors tell them instead, on their fast links (`detector/swamped.go`). They then send it only what needs its own word, and its neighbors give its claims.

| Step, at 1,000, seed 2 | Given up | Exact |
|---|---|---|
| Before | 1,433 | 72 s |
| Spared | 784 | 38 s |
| Its lane holds half a second and not six, lookups of it go first, and it takes over others' verdicts | 350 | 29 s |
| A third try reaches it after all, since junk can spare anyone | 521 | 35 s |

Rationing the queries that do need its word, to one in 3 s from each sender, cut the lookups given up from 133 to 37, but ranges over it then never all completed.
Slower calls and later news to it gained nothing. At 8,000 (seed 2201) the fleet is exact after 59 s, where it never was.
What is left is its own repair. It loses nearly all its neighbors, and tries hundreds of the dead to find the new ones, which fills its uplink for half a minute.

## Limits

A queue that stood from an edge's first Sync shows no lag. If under about 30% of probes are lost to it, it passes for noise until the link is next quiet. A buffer of seconds is found, but in some
runs lost again, as its lag passes for a longer path.
A busy gateway learns that all paths have grown from its quiet neighbors. One that is busy both ways when only its own path grows by 300 ms held itself to about 220 kbit/s in half the runs, and to 32 in the worst of 15.

Trying the leads from inside an outage last is a trade-off. At 8,000, seeds 701 and 702, it took `slow-radio`'s worst repair from 33.2 s to 16.8 s, and `storm`'s
from 4.3 s to 5.2 s. Commit d0f51de does it on every link; now only a slow one does.
