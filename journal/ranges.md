# Ranges

This design was last in 8ef3dc8. [One search](range-search.md) replaced it.

## Problem

A calm range cost two queries and two reports for each member, and on radios 13% of ranges gave up. A range over the dead waited for the flanks. And each member's word must still be given after the request
began, so nothing can be cached.

All figures are from single simulated runs at 1,000 gateways, unless they say otherwise.

## The steps

| Step | What happens | Why |
|---|---|---|
| Opening | The query goes by id to any member. Wide ranges start at one of their first 24, and go in waves of 72 known gateways | No one member pays for every search |
| Runs | A query passes three members in a row, and the last reports for all. On slow or lossy links each reports alone | It saves most of the bytes, for a leg or two more |
| Roll call | The opener sends the origin a *roster*, and the origin calls those who do not report: twice, and then also through another member. Each call takes in the rest of its hole | A loss costs one round trip, a block is gone around, and a roster may lack some |
| Errand | A gateway whose *cost* is far below the origin's searches for it, and sends the finished list | Losses are mended over the better link |
| Lead | A search that runs out of time leaves its roster and clues for the next, at most twice in a row | The retry asks everyone at once |
| Canvass | For members that stay silent, the origin asks their witnesses. Each answer names more ids from the dead one's view | The dead cannot pass a query on, but their views still lead through a dark district |
| Home | A range that is both crowded and damaged is searched for all who ask by one of two *homes*, chosen by bits | Each origin's own canvass would swamp the survivors |

## Fewer bytes

| Option | Calm range p50 | Whole feeders' p99 | All that `calm` sends |
|---|---|---|---|
| Two copies, and a report from each member to each (`2d11d63`) | 268 ms | 605 ms | 30 MB |
| Runs of two members, of which the last reports | 342 ms | | 19.7 MB |
| Runs of three (kept) | 342 ms | 800 to 900 ms | 19.1 MB |

We expected runs of two to be clearly quicker at 60,000. But there the median is set by whether any datagram is lost, and by the few feeders that are gathered.
Later the length was tried again, with the bytes that the fleet sends for one range of 32: all that it sends with 50 such ranges a second, less all that it sends with none.

| Run length | Bytes a range | p50, p99 in `calm` at 2,000 |
|---|---|---|
| No runs (`68a61b5`) | 15,100 | |
| 2 | 8,500 | 252, 528 ms |
| 3 | 7,800 | 289, 525 ms |
| 4 | 7,300 | 331, 593 ms |
| 6 | 7,200 | 387, 726 ms |

The totals hardly followed the length, which showed a hidden cost. Every range that met a loss counted as hedged, and its origin then looked for a firewall. Without that, runs of three take 6,800 bytes.
The target of 5,000 is missed. A member must get one datagram and send one, of which 66 bytes are headers, so only runs long enough to spoil the latency come near it.
At 60,000 the first 12 s of `calm` give 374 and 927 ms. The tail is that of the most popular feeders, whose gathering adds about five legs.

## Mending

Asking the gateways beside a hole takes three legs. So the member that opens a range sends the origin its roster (`591d29c`), and the origin calls the missing itself, in two.
On poor links a burst from one member overflowed its radio, so there the origin makes all the calls (`f91ad09`). Ranges given up in `radio-feeders` fell from 562 to 16.

- At a round trip of 700 ms the second call came 0.1 s too late to be answered. Timing the last call by the request's deadline, with the first sent earlier and twice, took a test from 46 to 58 complete of 60.

## Who does the work

Those 16 were all from one radio to a feeder of radios. Finding the feeder and calling it once took 2.5 s, one call in eleven was lost, and the next try began from nothing.
By then there were separate rules for a poor link, a small budget, a full link and a nearby range. One figure replaced them (`3ac0a19`). A gateway's cost is its round trip,
plus the time that its budget and link need for 32 datagrams and its queue. Each query states its origin's, and one cost is far below another if the other is over 1.5 times it plus 250 ms.

| Who is far cheaper | What follows |
|---|---|
| A gateway on the way, or the origin's quickest neighbor | It runs the search as an errand |
| The origin, against the opener | The opener sends only its roster |
| The origin, against a gateway with a queue | That one gives only its own word, the same to all, so that one bundle does |
| A member, against its right neighbor | It tells the origin how long to wait for that one |

| What failed | Cause | Change |
|---|---|---|
| A gateway with 8 datagrams a second answered nobody | Renewing its shields took two thirds of them | It issues none |
| Big radio feeders needed a round for each member at the far end | One member knows about 48 | On slow paths each report names the gateways beside it |
| One distant member drew 700 calls a second | Each origin of a crowd called the roll | Those who turn to a home call nobody (`178ed11`) |
| Searches went round without a client | An errand turned to a home, whose search became an errand | A search for others is never adopted (`fb339a1`) |
| A lead kept a fleet of two from listing itself | Its verdicts opened gaps that a fresh search never met | A lead is passed on twice at most |
| A popular dead feeder on radios was never answered | The wait for its home, and the home's search, came to over 3 s | The retry searches alone (`df04c22`). That mends it at 1,000, but not at 4,000 |

Three more ideas changed nothing beyond the noise: timing calls by the origin's own link (`8747069`), sending reports to a narrow origin only once, and calling less after a try that heard little.

**The limit.** Between two links of 64 kbit/s with a round trip near 1 s and 9% loss, a try of 3 s has time for two rounds of calls, or three with a lead, and about one in four of a big feeder fails.
So `links-random` still refuses a few ranges for 10 s. If such a feeder is also the most popular, its members' links fill and most of its ranges fail.
In `slow-radio` a storm still leaves a few requests refused in most seeds. Those traced were made by, or were about, the gateways beside the dead district, whose links its crowd fills.
And a radio whose agent declines follows its own lead from then on, which in `radio-feeders` (seed 52) failed three tries in a row.

## Absent ids

Asking the kin first and the flanks afterwards takes six legs. So a lookup's first copy goes on by id (`be7fa92`), which took the median at 24,000 to 186 ms.
A dead district's crowd must not come that way, so it is now done only near the id or on a slow path. At 60,000 the median is 362 ms.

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
