# Ranges

## Problem

A calm range cost two queries and two reports for each member, and on radios 13% of ranges gave up. A range over the dead waited for the flanks. And each member's word must still be given after the request
began, so nothing can be cached.

All figures are from single simulated runs at 1,000 gateways, unless they say otherwise.

## The steps

| Step | What happens | Why |
|---|---|---|
| Opening | The query goes by id to any of the first 24 members, which shares the range out. Wide ones go in waves of 72 known gateways | No one member pays for every search |
| Runs | A query passes three members in a row, and the last reports for all. On slow or lossy links each reports alone | It saves most of the bytes, for a leg or two more |
| Roll call | The opener sends the origin a *roster*, and the origin calls those who do not report. On poor links it calls them all | A loss costs one round trip, and no radio must send a burst |
| Canvass | For members that stay silent, the origin asks their witnesses. Each answer names more ids from the dead one's view | The dead cannot pass a query on, but their views still lead through a dark district |
| Home | A range that is both crowded and damaged is searched for all who ask by one of two *homes*, chosen by bits | Each origin's own canvass would swamp the survivors |

## Fewer bytes

| Option | Calm range p50 | Whole feeders' p99 | All that `calm` sends |
|---|---|---|---|
| Two copies, and a report from each member to each (`2d11d63`) | 268 ms | 605 ms | 30 MB |
| Runs of two members, of which the last reports | 342 ms | | 19.7 MB |
| Runs of three (kept) | 342 ms | 800 to 900 ms | 19.1 MB |

At 60,000, runs of two and three gave 462 and 471 ms, and 1,160 and 1,166 MB. We expected runs of two to be clearly quicker. But the median is set by whether any datagram is lost, not by one leg.
So the bytes were bought with latency, and the calm range targets are missed: the old core's 308 ms at 60,000 is now about 460.

## Mending

Asking the gateways beside a hole takes three legs. So the member that opens a range sends the origin its roster (`591d29c`), and the origin calls the missing itself, in two.
On poor links a burst from one member overflowed its radio, so there the origin makes all the calls (`f91ad09`). Ranges given up in `radio-feeders` fell from 562 to 16.

- That broke origins with 8 datagrams a second, which cannot call a feeder in 3 s. They share the range out as before.
- At a round trip of 700 ms the second call came 0.1 s too late to be answered. Timing the last call by the request's deadline, with the first sent earlier and twice, took a test from 46 to 58 complete of 60.

## Over the dead

The origin canvasses: it asks the witnesses of one gateway after another, and each answer names the next.

| Option | Result |
|---|---|
| Every origin canvasses for itself | Fine for an unpopular feeder. A popular one's survivors and witnesses were swamped, and its ranges collapsed |
| Every damaged range goes to a home, chosen by the range's bits, that searches for all (`fe3e085`) | Mends that, but adds a search's wait. Damaged feeders took 10 s in a slow front |
| A home only once members say that the range is crowded (`507b8bf`, kept) | 3.6 to 4.1 s for damaged feeders alone, and 6 s or more in a front |

A home first told each origin to be patient. Those notices took the budget that its search needed, and were dropped.

## Longer paths

When every path grows from 45 to 350 ms, all origins retry at once. A popular gateway took that for a crowd and issued a shield, whose extra legs then outlasted the requests. It now counts
each request once. The link estimator likewise took tallies that were only in flight for a jammed link. Without that, live p99 in `lossy` fell from 4.2 s to between 1.8 and 2.4 s.
