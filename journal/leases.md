# The crowd for a gap

This design was last in 8ef3dc8. [Tenure](tenure.md) replaced it.

## Problem

Storms that took under 3 s at 8,000 gateways took 5 to 10 s at 60,000. We took `storm-front` for a matter of dying flanks, and were wrong: traced at 60,000, its first 11 s had
a storm p99 of 1.9 s. It failed when the district *came back*, as `rejoin` did. Whoever is back first is the nearest gateway to thousands of ids, while repair takes half of its budget.

We counted what each overloaded gateway received and sent, by kind of message. Of the 160 datagrams a second that were left for lookups:

| Cost | Cause |
|---|---|
| 120 | Notices of shields. Four ranges in one datagram counted as a crowd, and each shield costs every neighbor some 25 datagrams |
| Up to 100 | Receipts and forwards for lookups, whose first copy went to the nearest known id |
| About 5 for each id asked in its gap | By the code: two receipts, two queries to the other flank and its own reports |

Queries waited a second or were shed. Their origins then canvassed the witnesses of those same gateways, which made it last.

## The rules

- A flank, a deputy or the best kin of an absent id that is asked much about one gap polls for it every 200 ms. The word of both living flanks is a *lease*: for 800 ms from the poll, the gap may be called empty with no poll.
- That is safe because a join must cut one of those claims, and is acknowledged 900 ms later at the soonest. So it costs a join nothing. Obituaries give no lease, as a joiner may amend them at the last moment.
- A lease that is passed on carries what is left of it, counted from when the query was sent. No clocks need agree. A path with a round trip over 400 ms takes none.
- While a gap is unclaimed its crowd is told so, and kept. One poll then serves it all.
- The best kin of a popular absent id keeps its crowd, and searches for it.

`TestAHotAbsentIDIsNeverDeniedOnceItHasJoined` fails if a lease lasts 2.4 s. The model check does not cover leases, since it has no clock.

## Options

Storm p99 over all answers, in seconds, from single simulated runs of `rejoin`. Each was cut short 6 to 9 s after the first gateway returned, and had a tenth of the load until 1 to 5 s before that return.

| Option | 24,000, seed 2101 | 60,000, seed 2102 |
|---|---|---|
| Before (`96bce24`) | 4.9 | |
| The crowd waits for a poll that began after it came, and shares one report (`80facca`) | 1.15 | 2.4, and one given up |
| Leases (`8ccd60b`, kept) | 0.74 | 1.7 |

The last two rows have all the steps below. Before those, polling took 2.9 s at 24,000 and leases 1.1 s. A poll must get through to a flank that may be swamped, or that has just had its gap split. A lease outlasts two that fail.

Leases replace none of the shield code, as we had hoped. Hundreds of gateways are a flank's last hop, and each sees too few queries for a lease to thin them. We worked that out and did not build it.

## The other steps

| Step | Scenario | Before | After |
|---|---|---|---|
| A shield needs a crowd that lasts, not a burst | Return in `storm-front`, 24,000: ranges that took over 3 s | 612 | 156 |
| A first copy goes to the nearest *cousin*, which shares three bits with its target | The same at 60,000, measured with the second-best kin in its place | 2.9 s, 80 given up | 2.1 s, none |
| The best kin keeps the crowd of a popular absent id, and few first copies go on by id | `rejoin`, 60,000 | 6.6 s | 4.1 s |
| Grants go ahead of echoes, and a kin's poll raises no shield. Among joiners a grant waited 0.6 s a hop, or expired | The same | 4.1 s | 1.9 s |
| The crowd of an unclaimed gap is kept, and a shield holds though its subject has missed a receipt | `partition`, 24,000: requests that began 4 to 6 s after the split and took over 3 s | 1,516 | 254 |
| A home begins a search twice a second, and a retry goes to it at once | A crowded feeder with troubled members, three seeds: requests refused for 10 s | 294, 339, 204 | 264, 33, 10 |

A range also counts as crowded only if many ask for that same range. A flank's load as a whole had sent every origin to a home, which then searched for one or two.

## What lost

- **Both copies to the best kin,** or a cousin with four or six bits. In `storm-scattered` at 16,000, live p99 rose by a fifth, nearly all of it for the most popular id. With three bits it rose from 498 to 516 ms, and mean hops from 2.08 to 2.14.
- **No shield from a gateway that is still joining.** It made no difference once grants went first.
- **Keeping the crowd of an unclaimed gap,** alone. The crowd had shunned the flank, and so passed its shield and drowned the four gateways behind it.

## What is left

- The small side of a partition waits for its flank's hold-down, which ends 6 to 7 s after the split. That makes storm p99 7.3 s at 60,000.
- With two thirds of a gateway's neighbors gone, as in `partition-interleaved`, verdicts took over 3 s.
- In `slow-survivors` the few survivors are also the origins of most requests about their district. At 60,000 that is hundreds a second each, on links that carry 80 datagrams.
- In `storm-scattered` at 60,000, live p99 is 1.3 s, mostly for the two most popular ids. Their deputies poll at a pace that is sized for a whole budget, while repair takes half of it. Slower polls during repair have not been tried.
