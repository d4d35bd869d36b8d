# A crowd for one id in bad weather

Only the shared lookups and the choice of couriers are merged, with [standing calls](holding-back.md). [The patch](patches/crowds-in-weather.patch) was written on ce9f533b, and now applies to f35746ec. Figures are single simulated runs, with attempts of 3 s.

## The problem

`storm-random` 691153 at 1,000 gives up 75,830 requests. Two ids draw 1,300 lookups a second each, under 22% loss at each wet end. One is on a satellite, and dies. We logged each datagram about them.

- **Weather passes for a narrow link.** A keeper rests for its subject's cost less its own round trip. That is longest for the dry keepers, which hold most of the crowd: they sent 2 calls a second, and idle ones up to 8. Radios among wet neighbors get no mark, and were offered three times their link.
- **A retry begins a new wait,** though a keeper may have the word.
- **Each lookup goes by itself,** in up to four datagrams. One keeper was sent 1,200 queries a second, and answered an eighth of its askers.
- The subject bundles its keepers' words, which costs them a wet leg. Jitter can put a repeat beyond the 16 queries that are remembered.

## Each change

These are answers about the worse id, in runs that were cut short. Each row adds to those above.

| | Seed 16 at 300, 40 s | 691153 at 1,000, 35 s |
|---|---|---|
| Before | 3,226 | 5,836 |
| Marks and rests go by a neighbor's own word | | 7,804 |
| Retries are backdated, and a hop that merges them asks at a beat | 3,931 | 8,774 |
| 128 repeats are remembered | 3,683 | |
| Couriers are those without loss | 3,990 | |
| No promise to a query that has met loss | 4,260 | |
| Keepers' words skip the bundles, and their calls go twice | 4,504 | 9,458 |
| An origin's overdue lookups of one id share a search | 4,819 | 10,417 |

With no merging of retries, the fifth row was 3,674.

| Whole runs at 1,000 | Before | The patch | Only marks, rests and repeats |
|---|---|---|---|
| `storm-random` 691153 | 75,830 (an earlier build) | 43,696 (an earlier form) | 51,351, and a living gateway given up once |
| `mixed-storm` 707824 | 18 | 27 | 28 |

The last column is no new mechanism, but is not merged either. Against ce9f533b, on seeds 707824 and 707825, `mixed-storm` gave up 65 against 48, and `storm-random` 34 against 30. Seed 1 of that at 300 gave up 4,325 against 3,736, and two seeded tests failed.
With the patch, the saved case `absent-id-past-the-end-of-the-line` was refused in 3 of 361 replays, against none. That is not traced.

## Tried again

These are the requests that gave up in `fernlab sweep storm-random --gateways 300 --seed 201 --seeds 8 --attempt 3s`, shortly before f35746ec. Seeds 202 and 208 had none.

| Seed | 201 | 207 | 205 | 203 | 206 | 204 |
|---|---|---|---|---|---|---|
| Without the patch | 15,433 of 69,029 | 5,009 of 43,900 | 2,169 of 21,040 | 135 | 11 | 2 |
| With it | 8,074 | 3,345 | 2,263 | 158 | 23 | 0, and 11 excused denials |

So three seeds in eight lose a tenth of their requests or more, and the patch mends two of them only in part. In 201, three quarters have a fault at the origin or target. In 205, two thirds are damaged feeders. Neither was traced further.
On the scoreboard at 1,000 (seed 1), `fades`, `storm-weather` and `mixed-storm` gave up as many with it as without, but `mixed-storm` marked 124 answers against 1. That and the denials are not explained, so it is still not merged.

## What is left

About two fifths of the rest wait for the dead id's verdict, and a fifth are ranges. On seed 10 at 300, narrow feeders stay at twice their links, largely with vetoes, views and relays.
