# What a death and a return cost

**Problem.** In `storm` at 8,000, release 0.5.0 spent 1,329 datagrams on a death and 1,325 on a return. The floors are 141 and 192. CPU follows datagrams.
We counted them by the function that sent them. Six in ten of a return's were changes of view and their echoes. A death's are spread over alarms, trials, verdicts, knocks and views.

## Options

Each is one run of `storm` at 1,000, alone, in datagrams.

| Option | Death | Return | Outcome |
|---|---|---|---|
| Before | 1,165 | 976 | |
| No change of view is confirmed | 1,013 | 692 | Not taken: a lost one may be what repair needs, and tenure's waits assume that it arrives. One run with a gap as well broke a promise, which was not traced |
| Only news is confirmed | 1,061 | 889 | **Chosen,** with the fewer knocks below |
| News gathers for 300 ms | 1,135 | 817 | Not taken: it spends tenure's margin, and added 4% for a death to the chosen rule |
| The same, only after another Sync | 1,152 | 901 | |
| Other changes wait 2 s, not 0.7 | 1,115 | 948 | Too little |
| A quarter as many relayed knocks | 1,048 | 970 | Taken, but a neighbor that lists the lost one relays as often as before |
| Only witnesses hear of a doubt | 1,060 | 976 | Not scored. It added 4% to the chosen rule |
| Alarms probe only beside suspects ([patch](patches/cheaper-repair-near.patch)) | 999 | 977 | Lost: see below |
| Those two, and news goes by the receiver's own view | 1,032 | 716 | Chosen at first, and taken back: it denied a joiner |

News is whatever a neighbor would want if it knew nobody else. We took that for waste, since its view shows what it does want. That was wrong: if a joiner's neighbors all fall silent, only the views that they sent at once still vouch for it.
The case `joiner-whose-neighbors-all-fall-silent` denied in 8 of 344 replays with the narrower rule, and in none of 319 without. The searches had missed it.

**The scores in this section, and the table at 8,000, are from the narrower rule,** and so is "the chosen rule" above. They were not taken again, and a return now costs more.
On lossy or slow links, in small fleets and beside 0.5.0, every change is still confirmed. The scoreboard at 300 was level, and 660 runs of the searches had the same one denial.
At 1,000, on one seed, `sites` gave up 234 against 420, and `mixed-storm` 2,176 against 1,927.

Probing only beside suspects pays in a clean storm. In others it cost answers: at 300, give-ups went from 48 to 85 in `sites`, 98 to 147 in `storm-weather` and 82 to 106 in `mixed-storm`, which also sent 15% more. One of 60 `walls` runs denied. That is one seed.

| `storm` at 8,000, one run each, with all other changes of that time | Death | Return | Upkeep, bytes a second | CPU-seconds |
|---|---|---|---|---|
| 0.5.0 | 1,329 | 1,325 | 105 | 245 |
| Now | 1,155 | 885 | 144 | 197 |

So a death misses its target of 950. Upkeep is what is sent under load outside the 15 s after a fault. [Both were taken up later](gathered-views.md).
Idle traffic was not worked on: the probes of the two adjacent neighbors alone take 60 bytes a second, and rarer ones would delay every quiet verdict.

## CPU

| Change | `storm` at 3,000, side by side, once |
|---|---|
| The count's cover has no branch, and is kept while no walk narrows. No pass over all neighbors for each one in a Sync, and no copy of a view for its paces. The record is the same | 71.5 to 62.3 s |
| One count for a vote, not two, and one in 2 s while it is well clear | 73.3 to 67.4 s. Counting fell from 13% to 5% |
| A neighbor's busiest fields in one cache line | No gain. Not kept |

Runs differ by up to a tenth on that machine.

**Resting on a busy core** ([since landed](cpu-floor.md#resting)). An agent whose timers are late rests for up to 40 ms between visits. These are three alternating runs of `storm-front`, with 300 real agents on one core:

| | Storm p99, s | Live p99, ms | p50, ms | Gave up |
|---|---|---|---|---|
| Without | 7.0, 5.0, 3.6 | 479, 601, 411 | 128, 143, 143 | 1, 1, 0 |
| With | 3.3, 3.6, 3.2 | 367, 375, 336 | 148, 151, 150 | 0, 0, 0 |

It does not help agents that other programs starve.
