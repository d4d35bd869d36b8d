# The simulator and the chaos search

## Problem

The promises are about 60,000 gateways and about rare interleavings, and real processes can show
neither on demand. We needed the production core on simulated time: replayable, within 16 GiB, and
no slower than a fifth of real time at full size. Field load there is about half a million datagrams
a second with the first core, and one worker handles about 140,000, so one event loop was not enough.

## The model

| Part | Model |
|---|---|
| Links | The code of the agent's fault hooks. A datagram pays the queue, delay, jitter and loss of both ends, and takes at least 0.1 ms. A block applies when it is sent |
| Clocks | Each start gets a monotonic clock with its own origin. The core has no wall clock, so a start's `clock` changes nothing |
| Disks | Peers are saved on the agent's schedule and at a clean stop. A torn disk keeps the first half |
| Pauses | The clock runs on, and the socket keeps the first 128 datagrams. On waking, either the timer or the socket comes first |
| Budget | Datagrams and bytes are counted outside the core, over a sliding round and across restarts |
| Warm-up | Without `pointers.csv`, gateways are planted with their true neighbors, and run until exact (90 s at most), until ranges complete (15 s at most), and 5 s more. Only a gateway that has not joined by then, or a wrong range, keeps the run from starting |

Computing takes no simulated time, unless [CPU is scarce](scarce-cpu.md), and there is no kernel, HTTP or clock drift. Those need
[real sockets](../docs/lab.md). With a zero-delay link in the fleet, a run uses little more than one core.

## Lock-step windows

| Option | Verdict |
|---|---|
| One global event queue | Not built apart: one worker, below, is its cost less the global heap. One worker extrapolates to about 0.3 times real time at 60,000 |
| Optimistic execution with rollback | Not built: it needs snapshots of the core, which would shape production code for the lab's sake |
| Windows of the shortest link delay | Chosen |

Nothing sent in a window arrives in it, so within one each gateway is independent. Each has its own
event queue and random stream, and ties break by sender and serial number. So the result cannot depend
on the workers, and a gateway's state stays in cache for its whole window. A shard finds its due
gateways by scanning an array of times. With a floor of 0.1 ms on transit, the same code serves
zero-delay links, and no second event loop exists.

`calm` at 8,000 gateways, on a machine that was busy with other work:

| Workers | Times real time | Record |
|---|---|---|
| 1 | 3.1 | |
| 4 | 7.7 | the same bytes |
| 8 | 9.7 | the same bytes |

At 60,000, 32 workers gave 2.7 times real time. A profile at 8,000 puts most of the time in the core.

Windows were first one link's delay long, since a datagram meets its receiver's queue after crossing one link. But nothing
comes of that meeting for another link's delay. So it is now handled that much later, with the time that it really had, and a
window spans both links (677f710). A gateway is visited once for most datagrams instead of twice. Random draws fall in another
order, so seeds from before that commit replay differently. [What a gateway costs](gateway-cost.md) has the figures.

### Where the time goes

A datagram costs 3.7 µs of `storm` at 200 gateways, and about 9.5 µs at 3,000: most of a large run is the core's
state missing the cache. The simulator's own code is about a tenth of a profile. `storm` at 3,000 on one worker, run side by side, twice:

| Change | CPU-seconds | Verdict |
|---|---|---|
| None | 28.2, 28.6 | |
| Reuse datagram buffers, last in first out | 25.7, 26.8 | Kept |
| Profile-guided build | 29.1, 30.8 | No gain. Only a build flag, so it has no commit |
| None, on four workers | 34.6 | So a sweep does better with many trials than with many workers |

### Shared channels

A feeder's gateways meet in one queue, which breaks their independence within a window. Giving each a fixed share
of the rate would hide what matters, that a burst of one delays the others. Making the channel a hop of its own would
halve every window. So its members live in one shard, and run in time order. Real gateways would need a queue across processes, so real runs refuse such a link.

## Mass joins and cold starts

`rejoin`, `black-start` and `fernlab scaling` did not finish at 60,000. Their cost grew with the square of the fleet, and nearly all of that was the [roster](roster.md).
The test of a pure speed-up is that a run's record, or a chaos run's log, keeps its hash. All figures are from a 32-core AMD EPYC virtual machine that others kept full, where runs differ by 10%. Pairs ran side by side.

| Change | Gain by itself |
|---|---|
| The rule skips a hint with one comparison, the census bisects without branches, and the pacer divides nothing for an empty lane (bf13f40) | 11% of 100 chaos runs, 8% of `storm` and 10% of `start-line` at 600. The parts were not timed apart |
| A roster looks for a piece's like only if it may have one, and drops old news in one pass (3a939eb) | 20% of a cold start at 8,000, and 5% at 2,500 |
| The fleet's size by `Exp`, which is in assembly, and not `Exp2` (5eec7de) | 2% of 60 chaos runs. The last bit may differ, though no log of 20 did |
| Exactness and counters are checked on all workers (7899ff6) | Not timed. Each pass takes a status from every gateway, and ran on one core |
| Prefetching the next three gateways' memory, in assembly (09eff4c, removed in 4e09756) | 2 to 8% at 3,000 and 8,000. Reaching into the core for its neighbors gave 10 to 17%. Not worth either |
| A build guided by a profile of chaos runs | None, although those fit the cache |
| Integers coded a word at a time | None, and it wrote past the end of a message. Not committed |

**They still grow faster than n log n,** because the protocol's traffic does. CPU-seconds, one run each, on five cores:

| | 2,000 | 2,500 | 8,000 | 16,000 | At 60,000, by extrapolation |
|---|---|---|---|---|---|
| `rejoin` (4e09756; 34e74d1 at 16,000) | 64 | | 536 | 1,499 | 11,000 |
| `black-start` (likewise) | 81 | | 544 | 1,482 | 10,000 |
| `scaling start-line` (3a939eb) | | 48 | 391 | 848 | 4,000 |
| `scaling start-in-star` (3a939eb; 8c2bf49 at 16,000) | | 48 | 362 | 1,788 | 25,000 |

About 2% of the first two runs on one core: the checker, the record and three passes over the trace. That suggests 8 to 14 minutes each on 32 cores.
All of `fernlab scaling` would take about 125,000 CPU-seconds, which is over an hour. The star at 16,000 took 11 GiB, which is more than twice the estimate by which trials are admitted.

| What is left | Size |
|---|---|
| News of a joiner goes to each gateway many times, and rosters that are only a moment apart pull from each other | 11,600 of a join's 14,500 datagrams in `rejoin` at 2,000 |
| Gateways that have no fleet yet gossip ids, so each holds a roster unlike any other | With no gossip until a gateway or a neighbor is acknowledged, `start-line` at 8,000 took 220 CPU-seconds for 391, and 1.4 GiB for 2.1, and was exact in 5.0 s for 5.8. Its safety was not looked into, and it is not committed |
| Timers that only look again | `black-start` at 16,000 has 56 million timers for 60 million datagrams. Searches are a sixth of its profile at 8,000. A joiner's review of all its hints every 50 ms is 11% of `calm`, through the warm-up |

A chaos run takes 0.15 to 0.3 s, and one of `--vary walls` 0.06 s. Its profile is flat: searches are a seventh, the cipher a tenth, the warm-up a twelfth and the checker 2%.

## Warm-up

- **Introduce the true neighbors** (the last commit with it is ad98675), or **plant them**. Hearsay
  sets off referrals and hand-offs. A whole `calm` run at 8,000 took 50 CPU-seconds with the first
  and 35 with the second. Both end in proved, exact tables, so we plant.
- A wrong guess: we first demanded one pass in which all ranges over the line were complete. At
  60,000 that is 1,875 ranges, one of which nearly always times out, and the run never began. Now only
  the missing ones are asked for again.
- That still kept a large fleet with poor radios from starting, since some range was always refused, and so hid the very
  failure that the run was for. A warm-up now demands only that all have joined, and the record shows the rest.
- The first failed run held 8.8 GB live and peaked at 18.6 GiB under Go's default collector. With the
  collector at 35% for large fleets, and planting, `calm` at 60,000 peaks at 10 GiB.

## What the chaos search judges

A seed becomes an ordinary scenario, so the one checker judges it and no promise is coded twice. Only
scrambling, duplication and reordering lie outside the format.

Deciding which gateways must end up together needs every pointer, and temporary ones are private. We
could have exported them. Instead the search demands that no visible tie ends between two
components, and that every final component is exact. That misses the loss of a purely temporary link,
which the exhaustive start graphs cover.

## What a chaos run demands

| `--vary` | What differs, for one gateway, a quarter or all |
|---|---|
| `links` | From 64 kbit/s up, up to 250 ms of jitter and 5% loss at each end, round trips of up to 3 s, an MTU of 576, fades of up to 1.5 s and spells of 25% loss |
| `budgets` | Budgets of 8 to 256, and rounds of 10 ms to 1 s |
| `pairs` | Up to 15% of pairs are blocked, or a gateway from those beside it. One gateway reaches everyone |
| `cpu` | Up to 8 gateways share a core, and 90 or 98% of it is stolen for a while |
| `watchers` | They watch one or two ranges, and must have the true list in the end. Beside other varieties, on half the seeds |

Each run with random faults has at least one of those listed, and the default lists all but `cpu`. Other runs are [aimed](aimed-search.md). `--vary pairs` keeps clean runs on field links with
blocked pairs, and `--vary none` without. The last line counts a failed run under each kind of finding that it had:
a wrong answer, a forbidden denial, breakage (a flood, a panic, a missed deadline), a broken repair, a stale watch or a refusal.

Once the faults stop, the search demands the following in order. Times grow in proportion to a round trip above 1 s, and threefold with a budget below the default.

1. Within 90 s, each weakly connected component is exact SKIP+, joined, locally stable, and holds no
   temporary pointer.
2. Within 20 minutes, components that only remember one another have merged.
3. Within 30 s, ranges over the whole line are complete and true. Every gateway is found, and absent
   ids are not.
4. After 30 s more, a minute passes with no change of neighbor, and at most 400 bytes and 10 timer
   wake-ups a second for each gateway.

Components are judged by the stable sets when the faults stop. Temporary pointers cannot be seen
from outside, so the loss of a link that only they made would go unnoticed here; `graphs` and the
`hub-pointers` scenario cover that. A panic is a failure, and so is a run that lasts five minutes.

## What it found

The first core passed all the field-failure tests and all start graphs of four gateways at once. The
search then failed about one run in ten.

| Finding | Cause |
|---|---|
| A hang | A scrambled round-trip estimate overflowed and scheduled a retry in the past. The search has had a watchdog since |
| Joins beside a seed never acknowledged, with no garbage at all | Knocking on a seed that was also a neighbor told it that the edge was gone, and restarted its hold-down |
| Repairs of minutes | Junk times were clamped to 5 s and then believed. An idle gateway takes too few samples to average that away |
| A gateway unreachable for good | It had pinned, or never relearned, a wrong address of its own |
| A last link lost | An address that answered under another name was forgotten |
| Two false alarms | The checker demanded what no gateway could know: that its only neighbor had just died, or that it had moved while paused |
| One false alarm | The search itself delayed datagrams by up to 10 s during the warm-up |

Most needed only two or three gateways, which is why fleet sizes are skewed small. What small fleets
cannot show is overload: a livelock at a hub, whose callers starved its own challenges, first appeared
in `fernlab scaling` at 8,000.

## The published rules

Only the abstract and excerpts of the authors' slides were at hand. The slides confirm the model: synchronous rounds,
no loss, free reads of neighbors' state. The rules are reconstructed. From a line of 1,000 they take 11
rounds where the first core takes 29, but some node holds 999 edges and sends a million messages in a
round, against 161 pointers and 24 datagrams.
