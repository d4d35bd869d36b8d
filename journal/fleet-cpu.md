# What a storm costs the whole fleet

**Problem.** Among 60,000 on real machines, [a storm's peak](time.md) is 5 million datagrams a second, and fills 600 cores. A datagram costs about 200 µs of machine there, of which 65 are the agent's. So the count of datagrams matters most.

The figures are from four cores of a virtual machine that others kept full. The same binary took 138 to 220 µs for a lookup within ten minutes, so times are compared only side by side.

## Datagrams

We listed each datagram of `storm` at 2,000 by time, kind and receiver. These are single simulated runs with seed 77, each with one change.

| Change | Death: datagrams; kB | Return: datagrams; kB | Outcome |
|---|---|---|---|
| Before | 856; 79.9 | 649; 78.6 | |
| In a storm, a verdict goes to four witnesses | 810; 76.4 | | Lost, and is [a patch](patches/fleet-cpu-few-verdicts.patch): see below |
| To none | 798; 75.3 | | Lost: exact after 3.9 s, against 3.7 |
| News of a joiner gathers, even for a member that lacks it | | 608; 74.4 | Kept |
| A returner relays no try of a peer that no view lists | | 633; 76.3 | Kept |
| No challenge is relayed at all | | 612; 74.0 | Only to see the most that there is to gain |
| Mere news has a brief header | 854; 77.4 | 638; 75.5 | Lost: it saves no datagram, and a gateway that has dropped the sender could not read that sign of life |

- **Verdicts.** Seven in ten went to the dead. A survivor far from the district has one suspect, takes that for a lone crash, and told all its witnesses. The storm's alarm shows otherwise. With the patch, repair took 0.1 to 0.4 s longer in four runs. Those datagrams come after the peak, and a gateway that lags already tells only four.
- **News of a joiner.** Two thirds of a return's changes of view pass between members. Each that gained a returner told those that lacked it at once, though the returner finds them in that very view. The news is still confirmed, and the joiner already waited for news that gathers.
- **Relays.** A district returns over seconds, so a peer's first tries are lost, and the fourth reached it through a relay. The whole exchange then went that way. At 100,000 such relays also passed for a bridge, and word of that was 150 of a return's 1,031 datagrams.

A death has no large waste left. It is one round of alarms (200), the tries (100), word to witnesses (70), helpers (80), views (150) and notices (40). [Each earlier cut](gathered-views.md) there cost time.
To put messages for one address into one datagram would save under 3%, even with a wait of 30 ms.

## What a returner waits for

On field links it is placed after 1 to 3 s, and then waits 2.9 s for tenure's timer, which is a margin of safety.
The slowest of `mixed-storm` are a feeder on satellites. They took 8 s to be placed, and 5.7 s for the timer. Their window of six challenges was held, for 5 s a place, by remembered peers that were still off.

| Simulated, scenario 690412 with a hundredth of its load, one run each | Join p99, s | Mean of the slowest 15, s |
|---|---|---|
| Before | 15.5 | 13.1 |
| A peer that no view lists holds its place only for its first try | 13.2 | 12.0 |
| **And a link that is long but not narrow has a window of 12. Chosen** | 12.4 | 11.4 |
| Such a peer holds no place at all | 12.6 | 11.4 |

The last would let a feeder on one narrow channel challenge all its peers at once. We first blamed relays, which were a fifth of such a joiner's datagrams. Without any, join p99 was 14.8 s, against 14.5.

## Knocks on the seeds

Half of a knock was the sample that names the fleet. An acknowledged returner in a crowd now leaves that out of its first knock: a seed of another fleet lacks its id, and asks. The crowd's knocks begin 5 s later, by when most are acknowledged, and end as before.

## Processor time

`BenchmarkLookups` is the standing benchmark's last line alone. At 1,000 it filled two of these cores, so most pairs ran with 600 gateways. Each figure is the ratio of one pair that ran at once.

| Change | Gain by itself |
|---|---|
| A local network stays local while its machines are busy, and takes no extra samples | None that shows: 3.20 datagrams a lookup, against 3.24. The samples are back, since without them a link that turned narrow kept its deep queue full |
| A busy local client stays busy through a lull of 2 s, so its lookups get no copies | 2.88 datagrams, against 3.20. One lookup in nine had fallen into a lull |
| Huge pages, from 128 gateways in a process | 0.93, 0.97, 1.15 and 1.20 times the lookups, so not shown. Only 39 of 232 MB were on such pages, as the benchmark frees memory first |
| Above 1,024, only answers and votes count the fleet again within 2 s of a clear count | Counting took 39.8 CPU-seconds of a simulated `storm` at 12,000, against 49.3 |
| **All those, against 0.6.1** | **0.93, 1.00 and 1.03 times the lookups** |
| A profile-guided build, not adopted | 1.01, 1.03 and 1.08 times; against 0.6.1, 0.99, 1.07 and 1.09 |

So **the target of 1.15 is missed.** With 13% fewer datagrams and the same time, each now costs about an eighth more than on 0.6.1. A point of that each is AES-SIV, the keeper's look at the fleet's size, and `Searches.Advance`. The rest is spread thin.
The first two changes gain nothing on field links.

The profile-guided build takes 174 CPU-seconds, and 52 after each change of the core. With a `default.pgo`, the tests would pay that for each system and set of flags that they build, for about 4%.
Its profile merged `BenchmarkLookups` and `fernlab run --per-process 500 --profile` of `storm`, by `go tool pprof -proto`.

### What gained nothing

We expected cache misses to explain a lookup's 125 µs. One process switched between these every tenth of a second, among 1,000 gateways.

| Idea | µs a lookup, against 138 |
|---|---|
| The processor's prefetch instruction, in place of loads | 141 |
| Warming only two lines of each neighbor | 138 |
| And every small object that hangs off the gateway | 136 |
| No warming at all | 146 |

| Idea | µs a datagram, against 34.2 |
|---|---|
| A loop sends for all its gateways after its pass, so that the kernel's code stays in the cache | 33.0, and 33.3 against 30.9 in another process |
| It also reads all sockets first | 33.4 |
| It also gives all their datagrams before any acts | 37.3 |

A fleet of 100, which fits the cache, took 34 µs a datagram too. Sealing and opening take 0.6 µs in a hot loop and 2.2 in place, and the kernel's send 3 against 7.
So all code runs about three times slower than in its benchmark, and no order of work that we found changes that. This machine has no counters to say why.

`sendmmsg` was not built. The calls' entry is about 2 of the kernel's 31 points, and most turns send one datagram.

An index of the count's lookouts, which follows only what each gateway changes, gave the same counts in 127 µs, against 123. It is [a patch](patches/fleet-cpu-indexed-lookouts.patch).

## At size

One simulated `storm` at 12,000 each, on a seed that nothing was tuned to (9411). The later build, e6179a3b, also has other changes of that time. Both kept every promise.

| | Death: datagrams; kB | Return: datagrams; kB | Of those, word of ties | Storm p99; join p99, s | Exact after the deaths; the return, s | CPU-seconds |
|---|---|---|---|---|---|---|
| b169002c | 986; 92.3 | 805; 101.7 | 98 | 2.56; 5.36 | 3.9; 1.3 | 411 |
| e6179a3b | 988; 92.4 | 677; 89.8 | 15 | 2.56; 5.16 | 4.3; 1.0 | 389 |

A knock now has 81 bytes, and the knocks took 10.9% of a seed's link there. Five times as many would take 55%, where 60,000 measured 79% with the seed's other traffic. That size was not run again.
On the scoreboard at 1,000, which ran with the patch for verdicts, join p99 in `mixed-storm` was 14.4 s, as it was without these changes. So **the target of 13 s is met only in the run that we traced.** `black-start`'s join p99 fell from 5.5 to 4.5 s, and its storm p99 rose from 2.6 to 3.8.

`storm` at 100,000 (b169002c, seed 9301, before these changes) kept every promise. Storm p99 was 2.69 s, damaged p99 5.15 s and join p99 5.9 s, and one request of 1.6 million gave up. A death took 116 kB, and a return 137. Each seed was offered over 130% of its link. The run took 84 CPU-minutes.
`rejoin` at 100,000 was stopped after 15 of its 150 s, for want of CPU.

## What is left

- **`rejoin` at 100,000,** and `storm` at 60,000 on this build, which alone can show the seeds' share and a return's bytes there.
- **`make bench` on a quiet machine.** These pairs cannot show a gain of under a tenth.
- **A death's 70 kB** needs fewer tries, witnesses or alarms, and each of those is a margin or costs time.
- **A seed's 40%** needs fewer knocks: 12,000 bare ones in 15 s are 55% of its link. Saving which seeds have answered would do that.
- **Slow joiners** still wait seconds for a busy neighbor to hold them, and then 2.6 s and three round trips for the timer.
- **A cold start at 60,000** was exact after 5 s and joined after 22, which is the wait for a founding without word of rest. We did not trace why that word fails. On real sockets 1,000 were settled after 10 s.
- **A batch** still takes 65,536 ids, with a clear error beyond. More would have this release's commands refused by agents of 0.6.1.
