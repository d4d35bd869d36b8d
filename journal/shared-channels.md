# A feeder that shares one channel

## What must cross it

A feeder of 50 to 60 on 1.2 Mbit/s leaves each gateway 2.5 to 3 kB/s, which is about 30 datagrams a second. Calm requests take 15 to 20% of the channel.
A storm's repair costs a member about 33 kB and a return 40, [if nothing is lost](full-links.md). So the channel is full for 14 to 20 s, however well that is paced.
Requests about the dead must wait for some of it. P9 asks only that the others do not, and those would fit five times over.

They were refused all the same: 913 times on seed 733101 at 1,000. A count of the fullest channels by message showed that many refusals came when the load was back near 100%.
A jam's ceiling of 1 kB/s held lookups too, so a range took 4 s just to send. Its gateway then said that it was narrow, so only its neighbors might call it, and those rested for seconds.

## The rule

**On a fast link that has jammed, the ceiling holds only repair, and follows the channel's queue.** All members see that one queue in their echoes, so they share one budget with no word about it.
Each late echo takes a tenth off, and each prompt one adds 8%. Lookups keep 16 kB/s, and echoes wait for nothing.

That alone moved the jam. Requests for the dead then took 120% of the channel, and held up the verdicts that they waited for. So there are three ranks: requests that can be answered, then repair, then polls for a verdict.
Among such channels a keeper promises word in 3 s, a range's retries share one collector, and that begins no round while the last waits for the dead.
A member introduces itself with one query a second, where each of its holders did.

These are single runs of `shared-channel` at 400 on seed 71002, with 23 kbit/s a member. Each row leaves one part out. Give-ups in this table count the requests that the measure leaves out too.

| | Gave up | P9 | MB |
|---|---|---|---|
| Before | 1,355 | 142 | 85 |
| All parts | 541 | 3 | 53 |
| A member still says that it is narrow | 1,019 | 50 | 67 |
| Its holders still introduce it | 1,073 | 50 | 63 |
| The ceiling follows loss alone | 845 | 23 | 62 |
| Echoes wait under the ceiling | 940 | 0 | 53 |
| A member asks for no collector | 832 | 11 | 59 |
| A collector goes on with its rounds | 752 | 6 | 56 |
| A keeper promises word in 1 s | 587 | 4 | 53 |

## What failed

One seed's P9 can vary tenfold between similar builds, since it depends on the state in which the cold start leaves the fleet. These are at 1,000 on seed 733105, unless they say otherwise.

- Telling each member that it shares, with none of the care that a ceiling brings to verdicts and relays: the channels never recovered (400 gateways).
- A floor of 1.6 or 2.2 kB/s for repair: 108 to 119 violations, against 34.
- Quick repeats of a range's calls, and keepers that call suspects: 33 against 34.
- Sending a lookup's retry straight to its keeper: 10 against 14, from a common start.
- Handing ranges to a neighbor off the channel: 14 against 13. It probably made several collectors of one, as the quickest neighbor kept changing. One collector for all retries gave 2.
- Holding back only those with many squeezed neighbors: 200. Outsiders must hold back too.

## Weather looks the same

Delay and loss do not tell a full channel from rain, and three versions made other storms refuse.

| Version | Cost |
|---|---|
| Any try after the third counts as lost | `storm-weather` at 300 gave up 3,373, against 120. Only gaps in the tries' numbers count now |
| Late echoes alone space the tries, and slow links may be shared | `storm-weather` at 1,000 gave up 143 and `mixed-storm` 141. They give up 79 and 55 without that |
| A gateway takes a ceiling when its echoes are late and a quarter of its neighbors are fragile | Ceilings swept the fleet: `mixed-storm` at 300 gave up 391, against 15 |

So delay counts only beyond what the idle link shows, and only among neighbors that have ceilings on fast links. A ceiling is taken on their example only if they are two in five.

## A denial

One build denied a living gateway. A gateway on a fast link had gained a stretch 3.8 s before, and took itself for the best kin, since a closer one was jammed. Nobody had yet been able to tell it who ran there.
Among jammed channels, tenure now takes at least 8.6 s. That is three exchanges of 2 s, which is an estimate and no bound.
The same run gave up on the living 12 times. Most were tried by gateways that had heard nothing from them for 14 s, probably since answers to strangers waited under the ceiling. Those no longer do.
No run of the scenario since has denied or given up a living gateway.

## The first jam is not cured

The scenario's storm comes 10 s after a cold start, which has left most gateways a ceiling. Those fade in ten minutes.
We cleared them just before the storm, at 400. On the core before this work, two thirds of the living members still had no ceiling 20 s later, as hardly an echo got through. That run was stopped for time.
At 1,000 a calm fleet without ceilings collapsed by itself within 5 s: one false alarm's probes took a channel from 50 to 520% in a second.

So tries that fail to arrive now count toward a jam, and a gateway that has seen one saves that with its rate. That is not enough.

| At 400, for 38 s from the storm | Gave up | P4 and P9 | Living given up |
|---|---|---|---|
| Nobody has a ceiling | 4,672 | 1,544 | 11 |
| Half of the members remember | 3,285 | 678 | 15 |
| The same, and the rest follow the example of a fifth | 1,481 | 236 | 0 |

Nobody was denied in these. In the first, the channels were still offered 200% at the end, and lost trains had erased the memory of all but a tenth.
The other rows have [a patch](patches/shared-channels-memory.patch) that stops the erasing, and the last its lower threshold too. It is not merged, since `storm-random` at 300 then gave up 4,900, against 2,752.
What is needed is a measurement that weather cannot fake, made before any storm: an adjacent neighbor's echo that is timed to leave during this gateway's train.

## Joins on narrow links

A trace of the slowest radio in `mixed-storm` showed 13 kB of trains on a link of 9.6 kB/s, a ceiling that its rate made needless, and then 3 s in which it asked for views that its neighbors would not send while their probes were open.
A joiner with a known rate now sends no train, and takes loss for a jam only among fragile neighbors. A retry carries the view that it has asked for.

| Join p99, seed 691152 | At 300 | At 1,000 |
|---|---|---|
| Before | | 17 s |
| No jam for a known rate | 13.6 s | |
| And no trains | 12.8 s | |
| And the view | 10.5 s | 12.6 s |

About 4 s of that is the tenure's timer. Fewer relays for a joiner with a long round trip gave 11.9 s at 300, and were dropped.
Dropping ceilings that lie above a slow link's rate has a cost: with them kept, and the older test for jammed neighbors, `storm-random` at 1,000 gave up about a fifth fewer.

## Where it stands

These are seeds 850001 to 850005 at 1,000 gateways, with attempts of 3 s. No run broke P2, or denied or gave up a living gateway.

| | Seeds that kept every promise | Gave up | Violations |
|---|---|---|---|
| `black-start` | 5 | 0 | |
| `slow-radio` | 5 | 8 to 41 | |
| `links-random` | 2 | 0 to 58 | 1, 32 and 30, on seeds 850001, 850002 and 850004 |
| `shared-channel` | 2 | 251 to 2,925 | 6, 3 and 156 of P9. Two seeds missed their time for repair |

`links-random` 733102 now keeps every promise. Its lossy gateways had probably sent no copies because they passed for jammed.
Most refusals of the worst two seeds are ranges, in fleets with whole feeders at 350 ms each way. They were not traced. The core before this work has them too: 17 in the first 90 s of seed 850002, against 11.

## Knowing before the storm

Only soundings are merged, in [a later form](#soundings). These are single runs of `shared-channel` at 400 on seed 71002, with its requests and faults put off by 11 idle minutes.

| | Gave up | Violations | Living given up | Cost at 300 |
|---|---|---|---|---|
| As it is | 6,971 | 2,333 | 130 | |
| The patch for memory, above | 4,814 | 709 | 80 | `storm-random` gives up 4,964, against about 3,000 |
| And tries 500 ms apart behind a full queue | 4,825 | 836 | 35 | |
| A ceiling after three late echoes, dropped if a datagram is overtaken | 3,861 | 134 | 10 | `storm-weather` without its jitter gives up 2,082, against 41 |
| And no pleas among channels | 2,847 | 68 | 0 | Not checked for denials |
| That ceiling, dropped too unless a round trip falls within 3 s ([a later form](patches/shared-channels-presumed.patch), with switches) | 4,140 | 650 | 5 | That weather gives up 170 |
| As a bound: each member is told | 618 | 1 | 0 | |
| **[Soundings](patches/shared-channels-sounding.patch)** | 1,423 | 19 | 0 | About a train an hour |

All but the first and the two with an overtaken datagram also have some form of [the patch for crowds](crowds-in-weather.md).

A full queue is steady delay with loss, so no reading in the storm told it from weather. A *sounding* is made on an idle link: probes go to the nearest neighbor and the farthest, and a train leaves just before the near one's echo. Only on a shared channel does that echo alone wait.
Eight of those change the belief. In 20 minutes, 295 gateways found their channel, and none of 600 on mixed links took theirs for one. With a threshold of 12 ms in place of 20, 4 of 300 did. Ten in a row found only half, as members' trains collide.
It has not met a real radio, and will probably miss a channel with much jitter or over 2 Mbit/s. The storm still missed its time for repair. The patch is on ce9f533b, and missed the last moment for new mechanisms.

## Soundings

The patch compared an echo with its neighbor's usual round trip, and took a vote. What is merged sends the same two probes first without a train, and averages the difference until it is four standard errors beyond 10 ms.
Tries that fail to arrive still count, which the patch had taken out, since a storm may come before the soundings.

These are the members of each feeder of 20 that have a ceiling after one idle hour and after three, in one simulated fleet of 160.

| Link | Jitter | The patch | Merged |
|---|---|---|---|
| 1 Mbit/s, shared | 5 ms | 12, 14 | 9, 19 |
| 2 Mbit/s, shared | 5 ms | 12, 13 | 13, 19 |
| 1.3 Mbit/s, shared | 25 ms | 4, 11 | 6, 14 |
| 1 Mbit/s, shared | 50 ms | 1, 4 | 2, 6 |
| Their own, in four feeders | 0 to 100 ms | 0, 0 | 0, 0 |

That fleet idled at 113 bytes a second with the patch, and 124 as merged. With three standard errors, 2 of 20 with 100 ms of jitter took their own link for shared.

These are single runs of `shared-channel` at 300 on seed 71002. Each cell has the requests that gave up, and the violations.

| The storm comes | Before | The patch | Merged |
|---|---|---|---|
| After 11 idle minutes | 2,726; 345 | 28; 0 | 2; 0 |
| The same, with 25 ms of jitter | 2,643; 299 | 2,932; 501 | 2,732; 331 |

While they found out, those gateways idled at 179 bytes a second, and 296 with the jitter. It was 103 before. No sounding has met a real radio.
