# When repair falls behind

## Problem

Repair has no queue: its steps run in order of urgency while the budget lasts. That order was strict, apart from two special cases.
Two findings had this one cause.

- The chaos search left about one run in 1,500 unrepaired after 270 s. Each had a gateway with 8 datagrams a second. Echoes, chores and the probe that proves
  its own link took every turn, so it never tried its dead neighbors often enough to drop them.
- After a storm nearly all gateways are exact in 3.5 s. The rest of the time belongs to a few flanks and survivors, on whom the district's crowd falls.
  Their neighbors miss receipts and probe them 200 times a second, so echoes took most of repair's half. A dead neighbor waited up to 6 s for one try.

A crowd of that size comes with 60,000 gateways. We traced it at 4,000 and 8,000, with the larger fleet's 25 most popular ids and 12 most popular feeders added to the load.

## Options

Seconds to exact SKIP+ at 4,000 under that crowd, one run each. From the second row on, each has the fair turns and hearsay before rumors.

| | `storm`, seeds 1 and 3 | `storm-survivors`, seeds 1 and 2 |
|---|---|---|
| Before | 5.2, 5.7 | 6.2, 10.2 |
| Fair turns | 7.6, 5.8 | 6.6, 13.8 |
| No rumors at all | 6.1, 5.7 | 5.6, 14.0 |
| One try for a rumor, and the longest due probe first | 7.1, 6.1 | 5.6, 12.2 |
| **And three quarters of the budget while a neighbor is in doubt** | 4.3, 4.0 | 5.0, 5.4 |

Our first guess was the rumors. One flank did spend 3 s on 224 of them, while the candidates that it needed waited behind five dead ones. But without any the tail stayed, as verdicts were late too.
The larger share costs the crowd nothing, since it waits for those verdicts: requests that gave up fell from 47 to 2 in these runs. Always giving repair three quarters showed no gain
in a partition at 2,000, so lookups keep their half at other times.

## Fair turns

Once work has been due without a break for a second, some passes begin with the steps that find new neighbors, and as many with any step. So none can be starved.
With a small budget or a slow link that is one pass in three for each, and otherwise one in 24.

| What failed | Why |
|---|---|
| Half of the passes begin at any step | A joiner with the smallest budget was exact in 47 to 78 s, against 16 to 27. With a third for finding neighbors it takes 15 to 24 |
| One in three for every gateway | At 60,000 a survivor spent those turns on 200 dead candidates, and tried each dead neighbor once in 4 s. `storm-survivors` was still changing after 16 s. With one in 24 it is exact in 6.4 s |
| The longest due first, with the link's proof due "long ago" | That probe fell due as often as probes had a turn, and starved the others in 2 of 24 runs. It now outranks 2 s of waiting |

Such a gateway also spent two fifths of its repair on probes that measure its link, and kept bundles for half a minute. Both now scale with the budget, and so does the number of junk pointers that it tries itself.
The chaos search used to give these fleets three times as long for everything. With the plain 90 s, 3 of 6,392 runs were late, before that last change.

## Seeds after a power cut

When 12,000 restarted from their disks, all but three were exact 1.5 s after the last start. Those were the seeds, whose links were full of knocks until the
fleet was acknowledged, 5 s later. A gateway that has found only other joiners now skips knocks, so that about 64 of its part send them. The seeds are then exact after 2.5 s, against 6.6.
A longer wait between knocks was not built: it would leave a large part that has only the seeds to go by apart for longer than the hold-down.
