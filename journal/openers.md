# Openers that call their feeder

## The problem
A calm feeder among 4,000 took 381 ms at the median (seed 7301), against a floor of 210. The roofline gave 129 ms until an opener had answered, 54 waiting for the origin's budget, 95 for the calls and 97 for a retry.
A fleet-wide address book had already lost.

## The change
Each opener is told a stretch, and calls its members for the origin, which they answer directly. That saves half a round trip, and uses two budgets. The origin calls whoever has not answered in time.
An opener declines if it is crowded, slow or has just done so, and says that. Release 0.5.0 reads no stretch, and so declines too. A center calls the addresses that it remembers instead: 59 ms for a feeder.

600 simulated gateways on field links. Datagrams include upkeep. The last column is for streams begun within 3 s after 30% had died.

| Form | Calm p50, ms | Datagrams | All survivors known: p95; p99, ms |
|---|---|---|---|
| Before | 343 | 132 | 1,620; 2,123 |
| First calls go before retries | 343 | 133 | 1,521; 2,059 |
| That, with three openers | 344 | 135 | 1,172; 1,620 |
| That, with two that call (kept) | 275 | 122 | 1,288; 1,900 |
| With three that call | 259 | 132 | 920; 1,569 |
| With four that call | 249 | 132 | 739; 1,259 |

Putting first calls first showed more in `mixed-storm`, with four openers: survivors' p99 went from 4.2 to 2.9 s on one seed. With the next change too, it went from 5.7 to 5.0 s on another.
A collector now also sends survivors ahead at once if the origin has asked some in vain. By itself that showed no gain beyond noise.

## Two or four
| | Before | Two | Four |
|---|---|---|---|
| `calm` at 4,000: feeder p50, ms; MB | 381; 86 | 317; 81 | 267; 90 |
| `hot-feeder`: storm p99, s; MB | 1.25; 50 | 1.15; 50 | 1.17; 63 |
| `mixed-storm` gave up, seed 691152 | 46 | 47 | 236, and 59 with shorter lists |
| Seed 691154 | 165 | 262 | 243, and 220 |

We took the last two rows for harm, and went back to two. Then the unchanged core, with one or two more random draws, gave up 273 and 188 on seed 691154. So they show nothing.
Two stay because they are simpler and send less. Four ([the patch](patches/openers-four.patch)) are quicker, and left the survivors' p99 in `storm-scattered` at 1.1 s. Most of that tail is popular feeders, which go through a collector.

An opener that called for every origin made a crowd call a member 110 times in 200 ranges, against 88. So those calls take a sixteenth of its budget at most.
The saved case `bridge-narrows-as-a-wall-begins-2727` denied in 5 replays of 38, against 2 before. `bridge-has-no-neighbor-behind-the-wall` denied in none of 12, against 2.

## A shorter pause
[Capping a collector's pause](patches/streams-shorter-pause.patch) at 0.2 s gave a survivors' p99 of 4.0 and 4.9 s in `mixed-storm`, against 2.9 and 5.0 without. It stays out.

## A helper that has made its calls

`TestAFeederOnPoorRadiosIsListedToAnotherSuch` allows 6 refusals in each 60 attempts, and an unrelated change gave it 8. It failed on about one seed in five, as it had before the openers.
The refused origins had left their range to a helper. Half of the helpers heard from some member that it was crowded, and began again at a collector, even with all their calls made.

These are refusals in 1,920 attempts, on eight seeds, with each change by itself.

| Change | Refused |
|---|---|
| None | 97 |
| A collector begins its round sooner | 118 |
| Retries to narrow members go twice | 78 |
| A helper asks its openers by two ways | 77 |
| A helper's first calls go twice | 75 |
| A helper hands over only while it has calls left to make | 58 |

We kept the last, which also sends nothing more. On 16 other seeds it took refusals from 179 to 129, and failures of the test from three to none.
