# One agent for a control center

One agent carried about 13,000 HTTP lookups a second, of the 20,000 that the utility makes. Each went through the overlay, though its gateway had answered a moment before.

## Remembered addresses (kept)
A center calls where a gateway last answered. The prototype protected popular and narrow gateways through an oracle. Here a gateway's word says whether it welcomes calls, and any other word, a denial or a missed call drops the entry.
Release 0.5.0 never says so, and is never called. Agents on the default budget keep no addresses: they are the crowd, and their routed queries share datagrams.

| Simulated, 2,000 gateways, all ids alike: p50; p99, ms | Cold | Warm |
|---|---|---|
| A center on fiber, 2,000 a second | 94; 331 | 49; 101 |
| The same, 100 a second, with a routed copy | 93; 140 | 49; 94 |
| A center with a field link's delay and loss, 2,000 a second | 137; 452 | 92; 335 |

Warm is one round trip, which is the floor. The target's 137 ms was taken in `one-center`, whose center is on fiber, so the first row is the like measure. That the last row also begins with 137 is chance, and misled us.
These are storm p99 in seconds at 1,000 gateways, for seed 7102. No request gave up.

| | Before streams | With streams | And addresses |
|---|---|---|---|
| `hot-id` | 0.95 | 0.87 | 0.91 |
| `hot-feeder` | 1.13 | 1.14 | 1.17 |
| `popular-on-narrow` | 2.51 | 2.06 | 2.06 |

Other changes lie between the first two columns.

## CPU (missed)
The agent had one core, 600 embedded gateways another, and an epoll client that checked each answer a third. Builds alternated, in runs of 3 or 4 s.
The machine's load average was 60 to 100, and one build varied by a third. `fernlab cost --center --fleet=false` measures the same with the Go client.

| Thousands of lookups a second | 128 connections | 16 with 32 pipelined |
|---|---|---|
| Release 0.5.0 | 9.2 to 11.9 | 10.5 to 12.2 |
| Now | 10.7 to 14.4 | 11.5 to 15.5 |
| Gathering a crowd's queries into one turn | 9.7 to 14.6 | 12.2 to 15.6 |
| That, with the collector at Go's default | 8.6 to 10.6 | |
| Gathering, and the express lane | 12.6 to 16.7 | 32.0 to 34.6 |

- **The collector** runs a quarter as often with a raised budget. That gained 6 to 23%, for 12 MiB.
- **Rounds.** Lookups of one id waited 25 ms for each other on a local network. With uneven ids that held 128 clients to 10,000 a second, at two thirds of the core. It is now 10 ms or a round trip, for a gateway that welcomes calls.
- **The express lane** ([since merged](center-speed.md)) skips parsing, routing and the waiting goroutine when a connection repeats its headers, and joins pipelined answers in one write.
  With a load average of 10 it gave 21,000 to 29,000 on 128 connections, where the build before gave 13,000 to 17,000. It is left out because it adds 190 lines to `door`, which is frozen.
- **Gathering** was meant to wake fewer receivers. No form of it showed a gain by itself, so it is only in that patch.

The kernel takes 39% of the time. Routing, the query and JSON take 10% together, so nothing outside `door` was found that could reach 20,000.

## CPU again, outside `door`
That conclusion was too quick. `fernlab cost --center` now gives the agent a core of its own, and has a client that keeps up. The profile was flat, which suggested cold caches: each lookup ran all its steps before the next began.
So the first of a crowd now yields until no more come, and all enter the core in one turn. Answers are read at most once a millisecond by clients' goroutines. The earlier gathering had put off only the sending.

| µs of CPU for a lookup, two alternating runs on a busy machine | HTTP | Uneven ids | Pipelined | Batch | DNS |
|---|---|---|---|---|---|
| Before | 100, 104 | 102, 100 | 57, 70 | 26, 24 | 59, 59 |
| Requests and answers in runs | 75, 69 | 67, 50 | 62, 51 | 30, 24 | 49, 44 |

The rest were not timed apart. By the profile, skipping both routers for a plain lookup saves 4%, and sharing headers and channels 2%. Writing a burst of lines at once saves up to 12% of a batch.
[Benchmarks](../docs/benchmarks.md#a-control-center) has the whole. The kernel and `door` now take about two thirds, so 40,000 a second is out of reach without the express lane. A second front end beside `door` would be that lane again, and was not built.

With certificates the agent waits for something, and does not fill its core: 684 a second at 17% of it on a busy machine, in a window of 2 s that began cold. The lab's 600 gateways, which share two cores, may be the limit. That was not traced here.

DNS listed a wide range over UDP, found that it did not fit, and listed it again over TCP: 1.74 s against HTTP's 0.93. It now goes by the roster: 1.36 against 0.91, and 0.75 against 0.91 with fewer at once. Five samples leave the rest unexplained.

## Marks that a busy moment leaves
With certificates, a fleet's first start on shared cores left a quarter of its gateways marked as narrow, though none had a slow link. Neighbors take a stated cost, less their own round trip, for time to send, and it had lag and an old mean in it.
Lookups of those went through keepers, which rest between calls, and all the center's clients ended up waiting for them.

| HTTP lookups a second, 300 gateways on three busy cores, single runs | |
|---|---|
| Before | 3,300 and 4,200 |
| The gateway welcomes calls if its own cost is low, and a keeper's word is booked if it came at the first try | 1,300 and 2,000 |
| Its cost less its round trip | 1,900. A keeper's notice counts as further tries, and a few slow ids are enough |
| A keeper's word is booked unless a call has failed, and a booked address is called whatever its mark (kept) | 10,100 and 10,300 |

Not built: marking only links that say they are slow, or taking marks back at once. Each changes every gateway's routing, where this changes only a center's.
On the scoreboard at 300 only `storm-random`, which has centers, changed: it gave up 3,169 against 3,064, with 45 violations against 67.

Three alternating pairs followed, with certificates, while the machine's load average was about 200. None reaches 20,000, and it has not been measured on a quiet machine since.

| Thousands a second | Before | After |
|---|---|---|
| HTTP | 5.3, 1.1, 2.9 | 4.7, 6.5, 8.7 |
| With uneven ids | 7.9, 2.4, 5.9 | 8.0, 8.9, 10.8 |
| Pipelined | 1.9, 1.6, 1.2 | 10.7, 8.6, 12.6 |
| In batches | 4.0, 1.9, 3.5 | 21.4, 16.8, 32.7 |

## Whole-fleet listings (kept)
Go and the command asked for pages of 256. They now ask for 4,096, and the core shortens a page that it and its neighbors could not finish.
Simulated, 12,000 gateways take 3.7 to 6.6 s in place of 37 s. By that rate 60,000 take 20 to 30 s. Reaching 10 s needs several pages at once, which was not tried.
Measured again, a center lists 9,000 in 1.6 s and 16,000 in 3.9 s. A field gateway takes 7.8 and 13.6 s, with 10 to 16 datagrams for each gateway. Its helpers send their lists twice and at once, which probably overflows its queue.
