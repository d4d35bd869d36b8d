# A count that needs no hold

**Problem.** The mark `partitioned` was wrong both ways, and cost time. In a storm that took a fifth of 60 real agents, 752 and 1,237 of about 4,800 answers were marked.
Dead ids waited 1.6 s for the census. A gateway with a disk from when the fleet was smaller denied the living with no mark.

**Cause.** [The head count of cells](being-cut-off.md) was noisy: with 80% left, it read 0.61 to 0.99 of its own memory (p1 to p99), and with 50% left, 0.37 to 0.70.
Those overlap. So three more signs had been added, each of which could mark or hold: a second count that left out all suspects, a hold of 2 s while that had fallen by a quarter, and a denier's flag when it had halved.
Under load the living are suspects too.

## Options

Each was read off every survivor, 3 s after a cut, in 150 simulated fleets of 30 to 1,000. The table has fleets of 200, cut at random, as p1 to p99 of the share that is left.

| Estimate | 50% left | 80% left |
|---|---|---|
| Head count of cells, without suspects (0.5.0) | 0.38 to 0.72 | 0.60 to 0.98 |
| The same over the true size, as a roster could give | 0.37 to 0.66 | 0.61 to 1.10 |
| Survival of each neighbor's six closest kin, averaged over the neighbors | 0.37 to 0.62 | 0.66 to 0.92 |
| Each gateway in sight, weighed by its chance of being in sight | 0.41 to 0.64 | 0.67 to 0.91 |
| The same, with walks that only lead outward. **Chosen** | 0.40 to 0.65 | 0.66 to 0.92 |
| The middle one of the neighbors' counts of that kind, which is what the vote reads | 0.46 to 0.55 | 0.74 to 0.84 |

The chosen count is the Horvitz-Thompson estimator. A neighbor's view is its SKIP+ walk, so at each place on the line it is known which bits some view would have shown.
It uses all 330 gateways that one of 1,000 has in sight, where the cells used about 60. Walks in both directions need a table of all places and neighbors, and gained little.
The kin's survival needs a new field, and a memory of who was there.

With the vote at three fifths well clear of both columns, the rule is one line: a gateway marks while its own count is under half, or most of its neighbors' are under three fifths.
Its denials say so. The hold and the denier's second count are gone. Only a vote leaves suspects out, and marks on the votes alone lapse 3 s after them.

## Results

Both sides looked each other up for 8 s, in 32 fleets of 30, 16 of 100 and 4 of 400. Half were cut as a district, and half had only 5 requests a second.

| Cut off | Large side's denials that are marked, at 30, 100 and 400: before | After | Median wait of its first denials, at 100: before | After |
|---|---|---|---|---|
| 20% | 0.3%, 0.1%, 0 | 0, 0, 0 | 3.2 s (p99 5.2) | 3.1 s (p99 3.6) |
| 33% | 36%, 2.6%, 10% | 0, 2.6%, 0 | 4.7 s | 3.1 s |
| 42% | 92%, 73%, 50% | 33%, 89%, 91% | 4.7 s | 3.2 s |

With 49% cut off, 3 of the small side's 11,440 denials lacked the mark before, and none after. [A larger sample](bugs/k08-first-denials-of-a-cut-unmarked.md) is on that bug's page.
The real storm had no marked answer in 4,982, and no refusal, where it had had 281 and 1,036: the held requests were part of its jam.
In the scoreboard's `storm` at 300, dead ids went from 5.0 to 3.9 s, and the storm p99 of `partition` from 5.0 to 3.8 s.

A count takes about 45 µs at 1,000, which was 28% of a simulated storm without load. It is now kept until the table's fingerprint changes, and takes 5%, against 6% before.
At 60,000 one takes about 330 µs on a busy machine. What that adds to a mass join has not been measured.

On exact graphs of 8,000 and 60,000, with 60 gateways for each of four cuts, counts ran from 0.85 to 1.26 of the truth. The neighbors' middle count was 0.46 to 0.53 with half left, and 0.76 to 0.84 with four fifths.

## Slow links

The figures above are from a first version in which votes too counted suspects as living. That was wrong beside slow gateways: the quick among the lost are denied seconds before the slow are presumed dead.
These are 20 fleets of 40 for each cut, with about 1,420 denials on each side.

| Links | Cut off | Small side unmarked: 0.5.0 | First version | Now | Large side marked: 0.5.0 | First version | Now |
|---|---|---|---|---|---|---|---|
| A fifth with a round trip of 1.5 s | 20% | 0 | 0 | 0 | 0 | 0 | 0 |
| | 33% | 0 | 3 | 0 | 291 | 0 | 1 |
| | 45% | 0 | 29 | 0 | 1,351 | 820 | 1,332 |
| All at 0.9 s, with 5% loss | 20% | 0 | 0 | 0 | 326 | 0 | 0 |
| | 33% | 0 | 0 | 0 | 1,337 | 0 | 1,245 |
| | 45% | 0 | 4 | 0 | 1,407 | 1,307 | 1,333 |

A missing mark is a wrong answer, so the first version lost, though it marked the large side of a third far less. The last column was measured after word of a wall had been replaced too.
It has a cost in a jam, where the living are suspects: one seed of `storm-random` at 300 marked 118 answers, against 14.
Letting the votes begin a cut that lasts through the heal marked 32 of the 20% row, and 12 if the gateway's own count had to agree.

## A dip

In a storm that took 29% of 640, a watcher at the end of the line counted 58%, and for a moment in mid-repair under half. That began a cut, whose mark lasted 21 s, since the count stayed fallen.
A count that is over a third, and back within a verdict's time, now marks only until repair has rested. Ending the mark with the dip would have let a short cut's evidence through unmarked.

A burst of restarts could halve a count for a moment too. A far neighbor that has just come back has a view of one or two, and that stood for its whole part of the line.
Among 600, with six of its neighbors restarted, the last gateway's count fell from 551 to 202. A joiner is now no lookout while its view has under three quarters of the mean size, and that count falls from 561 to 415.

## An old disk

Only a newcomer took its neighbors' word for the fleet's size. Now any gateway heeds it whose own size is under three fifths of that, if most neighbors say so, or two do and its roster has as many ids.
It neither keeps nor repeats that size. If it did, the gateways of a fleet that had really shrunk would give the old size back to each one whose day had run out.

## Wrong guesses

- "Leave out the views of neighbors that are joining." A far neighbor is heard so seldom that it seems to be joining for minutes. Counts rested on a few views, the memory kept the highest, and it was twice the truth.
- "The origin's vote is enough without the hold." Far from a district's edge, an origin had not yet missed its far neighbors when the first denials came: 5 of 880 at 49%. Their deniers had, so a denial now carries its sender's vote too.
- "Take the roster's size for the fleet's." It has the dead of two weeks, benches and junk, and the mark must end after a day. It only caps the count of a handful, where 17 for 16 marked a fleet with 7 off. One gateway in 270 still counted those 9 as 7, and marked its own answers.

## With the roster

[A fleet of 20 was marked with four stopped](bugs/n-small-fleet-is-marked-after-a-storm.md). The roster's size is no count, but its ids say whom to look for. Each is in sight, or a lookout's walk would have noticed it and it is gone, or it is hidden.
Only the hidden are estimated, each by the two known ones on either side. That suits a district as well as scattered deaths, and needs no chances, so the walks can lead both ways.

Each row has 4,000 simulated gateways, which were asked 20 s after a share of their fleet had stopped, half of them as a district. Shares are p1 to p99.

| Fleet | Remembered size, over the true: before | After | Count with 55% off, over the remembered: before | After | Marked with a third off: before | After |
|---|---|---|---|---|---|---|
| 20 | 1.00 to 1.15, and 1.40 at most | 1.00 | 0.39 to 0.45 | 0.45 | 15 | 0 |
| 30 | 1.00 to 1.17 | 1.00 | 0.35 to 0.47 | 0.40 to 0.47 | 18 | 0 |
| 50 | 0.82 to 1.20 | 1.00 | 0.36 to 0.56 | 0.40 to 0.50 | 17 | 0 |
| 100 | 0.80 to 1.20 | 1.00 | 0.36 to 0.58 | 0.39 to 0.51 | 16 | 0 |

All with 55% off were marked, before and after. A roster of over 256 ids is not used, since each costs a hash. Nor is one with three ids for each gateway that runs.

## Junk

In simulated fleets of 64, up to a quarter were marked for 14 s after junk, since any time ahead passed for word of a silent seed. That time now has a seal, and one or two are marked for under 6 s.
