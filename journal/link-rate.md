# Finding the link's rate

## Problem

The default budget is sized for 1 Mbit/s. On the 128 kbit/s radios of `slow-radio` it broke P2 on 12 of 20 seeds at 1,000 gateways, and evicted
living neighbors. The manual's advice, a budget of 12, failed at 8,000.

Counting drops at each end of each link showed why. A flank sent 290 datagrams a second and lost 60% of them in its own queue, while its downlink
dropped as many. It never knew: "my link is full" was judged against 1 Mbit/s, which that link cannot deliver.

## Options

| Option | Why not, or why |
|---|---|
| A setting | A fleet mixes links, and a wrong setting is unsafe. It had been tried |
| Timed trains of padding | Not built. A train long enough to beat 30 ms of jitter overflows the queue that it measures, and a token bucket lets it through at line rate |
| Round trips of echoes | Not built alone. They include the wait at the peer's gate, and cannot tell up from down |
| **One-way lag from a clock stamp in each Sync** | Four bytes, no extra datagram when idle, and a reading for each direction |

A lag is the sum of two queues, the sender's and the receiver's. Most of the work went into deciding whose it is.

## What failed

| Symptom | Cause | Change |
|---|---|---|
| In `mixed-links` the median gateway on fiber believed in 183 kbit/s | After a burst the slow peers answer last, all late, and three lags in a row proved nothing | A lag counts only if the peer is quiet, or the load is above any that passed without one. Then 99% of the faster links kept their full rate |
| In `lossy` over a tenth of the field links believed in about 110 kbit/s | A path that gains 300 ms looks like a queue | A lag while both ends are quiet is a new path, and all is forgotten |
| A popular id's uplink sank to the floor of 32 kbit/s | Its downlink's loss was charged to both directions | Loss lowers the uplink only when more goes out than comes in |
| Returning gateways overflowed their uplinks 756,000 times in 5 s at 8,000 | A queue that is full from the first Sync shows no lag | Sixteen long round trips in a row count too, and an uplink starts from what the downlink showed: 197,000 |
| That rule, on the smoothed round trip, misled a tenth of the fast links | Their slow peers | The count of sixteen |
| Slow gateways were evicted by those who called them | Tries of 14 suspects filled the link, and came first | Tries are spaced to the link, and callers get a turn |
| A storm on two real cores evicted 1,727 living | Waiting for the processor passed for a queue | A late wake-up forgets the lags. An echo that was asked for four times is not paced |
| The chaos search found an idle gateway that refused a burst of requests | Nothing ever tested its junk belief | Lookups are paced only within 4 s of a queue being seen |
| Sampling starved all other repair on a 0.2 ms link | It probed once a round trip | At least half a round lies between samples |

Trying the leads from inside an outage last is a trade-off. At 8,000, seeds 701 and 702, it took `slow-radio`'s worst repair from 33.2 s to 16.8 s, and `storm`'s
from 4.3 s to 5.2 s. Commit d0f51de does it on every link; now only a slow one does.

## At 60,000

The first run on slow radios was not repaired in the scenario's 60 s. Lookups for the dead district made the links at its edges drop 80 to 90%, and those gateways kept evicting each
other. With a minute's patience for a neighbor that says so, one flank still needed 55 s for its verdicts, as it spent its link on neighbors that it could hear.
With the silent tried first, the fleet is exact in 49.8 s. The flood itself remains, and P4 is broken by 485 refused requests. At 24,000 most of it came from gateways that know a
flank only as a hint and hold no shield. Only they can stop it, which is what [widening a shield](dead-district.md) does.

## Limits

A link that drops without queueing shows no lag. A gateway that is often over 50 ms late never learns its rate. Neither has a scenario.
