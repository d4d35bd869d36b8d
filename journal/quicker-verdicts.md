# Quicker verdicts, and what they send

## Problem

With the [guards for few ways](few-ways.md), `mixed-storm` at 2,000 gave up on 92 to 380 requests a run, and on 1,499 over seeds 1 to 8, where 0.3.0 gave up on 723. `storm-front`'s damaged p99 had risen to 7 or 8 s.
A scratch build printed each witness's doubt, presumption and verdict, with the terms of its trial. It showed three things, in `mixed-storm` at 1,000:

- The first verdict came 4.5 s after a death at the median, and 7.9 s for a gateway on a satellite.
- One witness in nine had its verdict over 2 s after the first, and some 15 s after. Most of those took the dead for a gateway behind a block.
- There were 3,200 doubts of the living, against 178 deaths without a goodbye. Each costs about 200 datagrams, by arithmetic.

Every rival below is in 7f60942, behind the switch that is named. Figures are simulated, at 1,000 unless a size is given. Give-ups vary threefold with luck, so they rank only large changes.

## Kept

| Change | By itself | Commit |
|---|---|---|
| A relay shows a block only if its test was overdue before the silence. The direct way to the dead fails too | With the next: `storm-front` exact in 3.1 s, from 7.6. No wait changed in `mixed-storm` | befbfbb |
| Early word of a suspect begins its trial again at once. A second trial used to follow the first | Not measured apart from the last | 75970e0, 1e95316 |
| Another's verdict is taken over once three tries are overdue. A radio waited for its next, which came seconds later | 106 give-ups to 79, over four seeds | 353a226 |
| A verdict goes to each neighbor whose view still lists the dead, and a relay that was used for a moment does not refuse it | Over six seeds, views over 1 s late fell from 399 to 129, verdicts over 2 s late from 362 to 115, and give-ups from 207 to 104 | 9d3ee43 |
| A presumed suspect is named only to its witnesses | A death in `storm`: 100 kB to 93 | 664ea01 |
| A doubt goes only to witnesses, if it is a lone one that another has reported, or the link is lossy | `storm`: 93 kB to 88. `mixed-storm`: 2 to 7% of a death | 664ea01 |

## Taken out again, since they denied the living

| Change | Gain | Why not |
|---|---|---|
| News of a joiner waits 0.7 s, and so goes in batches (17f96ec) | A join in `storm`: 99 kB to 82, and no slower | A joiner was acknowledged before any further view listed it. When all its neighbors then fell silent, it was denied in 68 of 200 replays, against none. The case is `joiner-whose-neighbors-all-fall-silent` |
| A goodbye is repeated to a witness that has missed it (e193e62) | Exact after last gasps in 1.0 s, from 2.5. No wait changed | A scrambled gateway repeated one that had never been said, and a watch believed it, in 10 of 500 replays |

Each was found by one seed of the wide search, and the aimed ones saw neither. That search denies now and then on any build, so a count could not have told. Replaying each failure on both builds did.

One mistake was committed, and later mended. The second trial was made to depend on the sign of a block, which outlasts a trial, so a third followed. A gateway that died just after a fade then held its feeder for 22 s.
One seed of `storm-random` gave up on 73 requests for that, and on none with 1068622. The two trials that are left still take 14 s.
Beginning the long one again at each word would make them one. That took the seed's damaged p99 from 9.1 to 8.7 s, and hard cases were denied 79 times against 86, of 968. It had no time for the searches, and is not committed.

## No gain, or too little

| Switch | Change | Result |
|---|---|---|
| `dark` | An alarm names the dark stretch, and its last hop probes only there | No wait changed. A death in `storm-front`: 273 kB to 245, but 4% more in `storm` and `mixed-storm`. Without a back-off of its own it cost 17 to 21% more there. 50 lines |
| `soon`, `sign` | An alarm spreads on overdue first tries; its probes need one try fewer | `storm`: up to 50 ms of p99, for up to 9% more bytes. One seed |
| `beside`, `lone` | A doubt has the neighbors beside the suspect probed; a lone one raises no alarm after a false one | Nothing |
| `calm` | A storm or a missed query counts for a try only under 4% loss | 3% of `mixed-storm`'s bytes, but doubt came 0.2 s later |
| `vouch` | A witness vouches only on an echo that follows the accusation | Nothing, once early word begins the trial again |
| `left` | After a goodbye, views are no veto | 10 ms with last gasps |
| `refute`, `counter` | A suspect does not answer to, or probe, those who have just echoed | 5% of a death in `mixed-storm`. Hard cases were denied 98 times against 85, of 1,314, so we left the guard whole |
| `lazy` | A view that is no news waits 1.5 s, not 0.7 | 3% of the bytes. It widens the gap that denied a joiner above |
| `pong` | No change of view rides on an echo before it is due | Nothing. Nearly all changes are news to their receiver |
| `batch` | All news waits 0.2 s | With `lazy` and `pong`, a join: 99 kB to 89. Tenure assumes that repair does not wait |
| `refer` | A joiner sends no referrals with its challenges | Nothing |
| `sure` | A joiner's view is in doubt only until it is acknowledged | Up to 0.2 s of a join's p50, and nothing of its p99. A feeder's joiners are all slow together |
| Not kept | The first verdict always goes to all witnesses | Views over 1 s late: 399 to 315, and nothing on top of 9d3ee43 |

## What evidence cannot shorten

Four fifths of the subjects in `mixed-storm` have a witness on a satellite, which may be the only one to reach them. Their verdicts wait 3.5 s after the call, where 0.3.0 waited about 2.1.
We hoped that the slow witness's own word could end that wait. It cannot: the witness must be told, try through a whole fade, wait out its round trip, and report. That is the path that word of life takes, and a dead witness never reports.
Only an earlier call would help, and each try less before it multiplies the false doubts by ten or more.

Nor did we let one or two witnesses try for all. Whichever is the only way must try through the fade, and nobody knows which that is. Retries are only a tenth of a death's bytes.

Tenure's timer is unchanged. Across a partition it is 3.8 of a damaged feeder's 6.5 s, and 2.8 of a join's 4.9 s in a storm's return. We found no local sign that repair is over: two lines that have yet to meet each look whole.

## Checks

These are for the code at 1e95316, on fresh seeds. The build before it was counted on other seeds.

| Search | Denials | Before |
|---|---|---|
| `walls`, 16,000 runs | 0 | |
| `lifelines`, 1,000 | 5 | 43 in 7,000 |
| `links,pairs,watchers`, 4,000 | 0, and 17 refusals | 1 in 8,000, and 39 refusals |
| Hard cases in small fleets, 1,280 replays | 0 | About 5 |
| Hard cases in larger fleets, 438 | 25 | 63 in 876 |

Builds on the way to it denied in 7.1 of 1,000 `lifelines` runs, over 11,000, against 6.1 before. That is within chance, but a rise of a fifth would be too.
They also missed the limit on idle traffic, by up to a tenth, in three of about 140,000 runs. Two of those were replayed, and did not do so again. A fourth broken repair was not looked at.
With 1068622 the same five searches denied 0, 2, 0, 0 and 14 times.

## Result

These include the changes of the same days to [link rates](link-rate.md) and searches. Both builds had the same seeds, from 31 on, which no change was tuned to. Times are in seconds.

| | 0.3.0 | Now |
|---|---|---|
| `mixed-storm` at 2,000, ten seeds: gave up | 619 | 427 (1e95316), 491 (1618cbd) |
| Its runs with a damaged p99 of 10 s | 10 | 8, 9 |
| Its join p99 | 14.7 to 23.7 | 13.9 to 26.2 (1618cbd) |
| `storm-random` at 1,000, twelve seeds: gave up | 2,673 | 1,810 (1e95316), but more on four seeds |
| `storm` at 2,000, four seeds: storm p99; damaged p99 | 2.48 to 2.63; 3.53 to 3.99 | 2.37 to 2.55; 3.38 to 3.57 (1068622) |
| `storm` at 60,000, one seed: storm, damaged and join p99 | Not run | 2.63, 5.86 and 7.91. One living gateway was evicted, which was not traced (1618cbd) |
| `partition` at 60,000, one seed: storm and damaged p99 | Not run | 3.35 and 5.28 (1618cbd) |

So the guards' cost in give-ups is won back, and little more. The aim was a fifth of 0.3.0's, and half the bytes of a death and of a join. A death in `storm` costs a tenth less, and a join no less.
