# Failure detection

## Problem

Idle upkeep may be 200 bytes a second, which is about two datagrams. A storm must still be cleared in seconds, and nobody living
may be evicted at 10% loss with 300 ms of added delay.

## Choices

The adjacent neighbors every 2 s and the rest every 60 s cost 133 bytes a second at 1,000. One end probes and the other only answers.

Only an echo counts as proof of life. Counting any datagram would keep a gateway that can send but not receive, for ever.

Suspicion spreads and verdicts do not. Asking others to vote would save a second at best, and needs a rule for when they disagree.

We considered a suspect after two missed tries, to start the wave 140 ms sooner. By arithmetic, at 5% loss an alarm would then set off 3.6 others. It stays
at three, and rises with measured loss. A verdict after 1.5 s was ruled out the same way: when 12,000 gateways' links degrade at once, about 30 would be evicted, against one or none at 2 s.

## What we measured

Scattered storm at 1,000, simulator, time to exact SKIP+:

| Change | Seconds |
|---|---|
| First version | 5.7 to 6.3 |
| Tries of a suspect no longer wait for each other, and echoes go before all else | 6.2 |
| A gateway with no recent echo probes a healthy neighbor, to learn that the fault is not its own | 4.4 to 4.6 |

The second row surprised us. Verdicts had taken 2 to 4 s because alarms delayed the echoes, which stretched everyone's timeouts. Mending that
exposed a rule that doubles the wait when nobody else has answered since: for the last neighbor probed, nobody had been asked since.

Alarms used to repeat for as long as any neighbor listed two suspects. Now a gateway asks for one only just after it gains a suspect. Traffic in the
storm's later seconds fell from about 105 to 70 datagrams a second a gateway.

The `lossy` scenario evicts nobody.

## Making the verdict the last step

Repair after a storm took 4.9 s at 1,000: about 2 s for the alarm to reach everyone, 2 s of silence, and then the search for replacements. The 2 s of silence
is what spares a radio in a fade, so we kept it and went after the other two. Median and worst of seeds 501 to 509, in seconds:

| Variant | District: exact | Drained | Scattered: exact | Drained |
|---|---|---|---|---|
| Before (seeds 501 to 506) | 4.9, 5.4 | 5.7, 6.0 | 4.1, 5.1 | 5.2, 5.6 |
| All of the below | 4.0, 4.1 | 4.6, 4.9 | 3.4, 3.5 | 3.8, 4.0 |
| Without filling a suspect's place early | 4.1, 4.4 | 5.7, 5.9 | 3.7, 4.2 | 5.0, 5.3 |
| With alarms that travel one hop | 4.1, 4.4 | 4.4, 4.7 | 3.6, 4.0 | 3.7, 4.4 |

We had expected most from early replacement. It mainly lets the hold-down start sooner. Alarms of three hops gained nothing over two (4.2 s against 4.2 s at 1,000,
4.7 s against 4.5 s at 8,000), and would wake most of the fleet for one dead feeder. The first tries now follow each other by a round trip, because the measured
deviation had doubled the timeout long after any busy spell.

What went wrong on the way:

- A flank that acted early held 240 dead leads, from the views of dead neighbors and of living ones that had not noticed yet. Their tries kept it from telling
  its real neighbors anything. Such leads now go last, and get two tries once no view holds them.
- Presuming at the third missed try changed neighbors in a settled fleet, in 2 of 3,000 chaos runs. A lone suspect now needs seven, and under heavy loss none is presumed.
  `lossy` still sees a few changes of neighbor on some seeds, and no eviction.
- A wanted gateway stayed out for 4 s if one late receipt had shunned its hint. Trying it after 1 s took `storm-survivors` from 7.2 s to 4.3 s, and `garbage` from 5.8 s to 2.5 s.

## Patience

On real machines repair took 15.8 s, close to the longest patience. Two rules could cause that, and the simulator showed both.

A late wake-up suspended verdicts for 2 s, so frequent ones suspended them until the 15 s were up. Now the lost time is only subtracted. A gateway that is frozen for
half of every 1.1 s reaches its verdict in 4.4 s, against 9.4 s. This has not been run on real machines.

A nearly full link did the same. At 60,000 one such gateway dropped nothing and held four dead neighbors for 14.7 s. Now the others' echoes must show loss too.

The other way, a hub that drops nine probes in ten gets up to a minute while it keeps saying so, and any fresh datagram from a suspect earns it 15 s.

## The lost set

Dropping the oldest lets a rollout flush out the far side of a partition. Keeping the oldest fills the set with the long dead. So the entry that goes is the one
whose neighbors in time are closest, for its age. Seeds are knocked on less often as the fleet grows: once a minute from 60,000 gateways would fill the seed's link.
