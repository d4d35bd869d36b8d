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

For each direction the filter weighs 18 rates against six weathers. On a test link at 64 to 128 kbit/s, offered 300, it is near the rate in 2 to 4 s, also with 250 ms of jitter.
It then uses over 90% of the link and loses 1 to 10% of what it sends, where an unpaced sender loses over half.

## What failed

| Symptom | Cause | Change |
|---|---|---|
| A shared uplink was never found | One belief for both directions: the free downlink kept refuting it | Two beliefs |
| A tenth of the jittery radios believed in 40 kbit/s | The receiver judged lateness by its own jitter, which was small | It reports the lag, and the sender judges |
| A tenth of the fast links in `mixed-links` believed in under 200 kbit/s | A new edge could report lateness but not promptness, so slow peers were never outweighed | It reports both, unless the link is lossy |
| Living gateways behind a block, or after a fade of 1.5 s, were evicted | They took the lost tries for a slow link, and slowed down when they had to prove themselves | Relayed Syncs, and those after six lost tries, give no reading |
| After junk, a gateway stayed at 2 kB/s for 40 s | Answers used all of that, so it sent no probe and got no reading. Lifting the rate after a run of good readings missed those, and made a 30 kbit/s link drop 16 to 24% | A rate below 64 kbit/s lapses after 6 s with under two losses |
| Fades of 1.4 s left a field link believing in 2 to 20 kB/s, and 6 to 24% of its lookups were refused | It retries all neighbors meanwhile, so the loss came with load | No readings for 2 s after a silence of 0.7 s in which 32 Syncs went out: under 1% |
| Repair alone never raised a belief | It is paced below the load that counted as a test | A lower threshold |
| Resetting the belief whenever "a longer path" won | A full queue looks the same, and links then dropped a third | Only a jump while both ends are quiet resets the offsets |

## A shared channel

There the others cause a gateway's loss, so loss hardly follows its own load, and at 88% too few readings arrive. Fifty gateways on 1.4 Mbit/s stayed collapsed for as long as we watched.
What does arrive is each neighbor's word that it has not heard our last three Syncs. While a quarter say so the link counts as full, which makes both ends patient, and after 2 s the rate is halved
every second, to about 20 kbit/s. Counting late tries in its place acted as soon, but a gateway's own slow pace then kept it at the floor.

Trying a neighbor that says it is full only once a second cut the requests given up from 535 to 149 and from 559 to 426 (600 gateways, 4 Mbit/s a feeder, seeds 3 and 2). A lower threshold,
a ten-second ban on rising, acting on inbound gaps and pacing all echoes each changed nothing beyond the noise. The collapse is mostly of the downlink, which only the senders can relieve,
and [it remains](../docs/deploying.md#slower-links).

## Limits

A queue that stood from an edge's first Sync shows no lag. If under about 30% of probes are lost to it, it passes for noise until the link is next quiet. A buffer of seconds is found, but in some
runs lost again, as its lag passes for a longer path. A gateway that is busy both ways when only its own path grows by 300 ms held itself to about 220 kbit/s in half the runs, and to 32 in the worst of 15.

Trying the leads from inside an outage last is a trade-off. At 8,000, seeds 701 and 702, it took `slow-radio`'s worst repair from 33.2 s to 16.8 s, and `storm`'s
from 4.3 s to 5.2 s. Commit d0f51de does it on every link; now only a slow one does.
