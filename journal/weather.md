# Verdicts in bad weather

## The problem

At 1,000 gateways, `mixed-storm` gave up on 199 requests a run and `storm-weather` on 138. One seed of `storm-random` gave up on 98,471.
A scratch build logged each doubt, presumption and verdict with its terms, what each keeper waited for, and the caller behind each datagram.
Figures are simulated and cut after the deaths, at 1,000 and seed 691152 unless they say otherwise. Each is one run, and give-ups vary by a third with luck.

**Most of the traffic was doubt of the living.** The estimate of loss rests on about 24 tries, so at 12% it often read 5%, and two lost tries then made a suspect.
Each suspect cost calls, answers and vetoes. Those filled the radios, a full radio took 8 s to miss a dead neighbor, and its view held up the denial meanwhile.

## Each change

Each row adds to those above. The middle rows were measured with vetoes off, since those were being rebuilt.

| Gave up | `mixed-storm` | `storm-weather` | Also |
|---|---|---|---|
| Before | 205 | 189 | |
| Doubt goes by a long mean of loss. Tries from before a neighbor was last heard count for less. Usual loss calls for no samples | 116 | 128 | A wet gateway is doubted 0.9 times, not 5.9, and sends half as much |
| Vetoes off | 103 | 117 | |
| A reported suspect is presumed dead with the doubt, and a busy radio tries it sooner. Light loss on a fragile link no longer spaces tries by 4 s | 22 | 123 | |
| A keeper probes the holders during its own trial | 22 | 92 | |
| A verdict on poor links goes to all neighbors that may hold the dead, and tries from here make up for a short one | 15 | 82 | |
| Vetoes on. A lost tail of a train may be weather | 17 | 92 | Good links taken for narrow: 1% to none. Each had added 1.4 s to 27 trials |
| Later, with the origin's last call, and vetoes off | 53 (seed 691154) | 111 | |
| A collector asks the rosters with each round. Under a crowd it had never got to its holes | 38 (seed 691154) | 89 | |

The changes within one row were not measured apart. On field links, at 300, the first six rows changed `storm` by under 0.1 s.

| Field links, storm p99 in seconds | `storm` | Seed 691153 | `storm-scattered` |
|---|---|---|---|
| Before | 2.67 | 2.51 | 2.72 |
| Four neighbors that miss an alarm's probe are a storm | 2.63 | 2.49 | 2.67 |
| And an echo's wait for the budget is no part of the round trip | 2.54 | 2.49 | 2.60 |
| Not kept: doubt after one try there, in place of both. It made 0.2 to 0.6 false doubts a gateway | 2.59 | 2.47 | 2.63 |

## `storm-random`

Most seeds collapse somewhere, and nearly all give-ups are for one or two popular ids.

| Cause | Change | Gave up |
|---|---|---|
| Vetoes on the falsely doubted were half of all bytes | The first row above, and vetoes off | 691153, first 40 s: 36,421 to 29,113 |
| A popular id on a satellite never asked to be spared, since one view called it narrow. Its keepers had one call in flight | Nearly all views must say so. Keepers call once a rest | First 27 s: its link went from 374% to 159%, but give-ups only from 8,033 to 7,527 |
| Beside a jam, each accuser needed 31 tries, 300 ms apart | Two accusers share them | Seed 3 at 300: 2,610 to 1,605. Seed 6: 475 to 539 |
| Gateways that restarted in weather took it for a jam | A known rate among sound neighbors rules that out | Seed 11 at 300: 1,185 to 29 |

The whole of seed 691153 still gives up on 75,830, and two causes are open. A lookup through a keeper of a satellite in a squall takes longer than one attempt.
Retries that accept any word since their request began, and go past the hops that merge them ([patch](patches/weather-dated-retries.patch)), took its first 27 s from 6,453 to 4,820. [A later trace](crowds-in-weather.md) builds on that. And feeders on 64 kbit/s that lose members under a crowd stay full for as long as that lasts, over a third of it with queries.

## What failed

- **Closer first tries** ([patch](patches/weather-closer-tries.patch)) gained 0.1 to 0.2 s, for 7 to 14% more bytes.
- **Sending a query that has no keeper to one narrow gateway, not six** ([patch](patches/weather-one-narrow.patch)) took seed 2 at 300 from 7,483 to 4,845. But the one that is skipped may be a bridge: a saved case denied in 3 of 20 replays, against none.
- **No doubt of a gateway whose link is full, and fewer helpers for a narrow accuser** changed nothing. Nor did trying a jammed one sooner, or ignoring others' jams for a suspect with a known rate.
- **Urgent second tries, and shorter waits between them,** gained under 0.05 s on field links.

## Found on the way

| Sign | Cause | After the change |
|---|---|---|
| `black-start`'s p99 passed 3 s | Ranges were left to a neighbor that was still joining | First 90 s: 2.97 to 2.22 s |
| One denial in 300 fresh `lifelines` runs (83100131) | A suspect on 96 kbit/s lost its first answer in its own queue, and its only way had a round trip of 2.75 s. Such a call now allows for that queue | 6 of 80 replays to 2 of 160. It is still [K3](bugs/k03-one-slow-way-left.md) |
| `sites` had twice the excused denials of 0.5.0 | All 538 in one run were of gateways off the air during that attempt, for 2.37 s or more | No change |

## Result

These are whole runs, as means of seeds 691152 to 691156 with the worst in brackets. They include the other changes of the same time, to vetoes, repair and pacing. The rules were tuned mostly on seeds 691152 and 691154.

| | Gave up before | After | Storm p99, s |
|---|---|---|---|
| `mixed-storm` | 199 | 25 (49) | 7.3 (8.2) |
| `storm-weather` | 138 | 63 (93) | 8.3 (8.7) |
| `sites` | 23 | 13 (28) | 4.7 (6.7) |
| `cuts` | 4 | 4 (8) | 5.1 (6.7) |
| `fades` | 23 | 0 | 3.0 (3.7) |
| `storm` | | 0 | 2.50 (2.55) |
| `partition` | | 0 | 3.5 (3.7) |

`BenchmarkDenial` in `internal/lab/run/sim` measures [the manual's table](../docs/storms.md#how-long-a-denial-takes). Its 9.4 s for a whole fleet in weather, and its worst runs beside a round trip of 3 s, have not been traced.

## How far the floor is

In `storm-weather` a feeder takes five seconds or more to die, and a client's attempt lasts three. A range so fails while any death is younger than its verdict.
An ideal design that denies each a fixed time after its death gives up on this many, as a mean of seeds 691152 to 691156:

| Denied after | 3.7 s (the floor) | 4.5 | 5.5 | 6.5 | 7.5 | 8.5 |
|---|---|---|---|---|---|---|
| Gave up | 6 | 13 | 22 | 36 | 51 | 74 |

Our first verdict comes after 5.2 s, and the last keeper is free after 7.6 s, mostly once the views of those who died next have gone. A wet search then needs 2.4 s of its three.

On field links the call comes 0.6 s after a death, and the trial takes 2.05 s. Word through an only way that fades at the worst moment can take 1.95 s of that. So what is left to gain lies in noticing.

## What was made simpler

The alarm, a joiner's place and a neighbor's allowance are types of their own, and four lists of ids that lapse share one table. One ordered `health` replaces the detector's mixes of predicates.
It is not kept for a turn, since the queue that it reads changes within one. Walls and word of silent seeds keep their own spreading, which release 0.5.0 fixes.
Waits still go by hearsay in small fleets, beside 0.5.0, and beside two jammed neighbors.
