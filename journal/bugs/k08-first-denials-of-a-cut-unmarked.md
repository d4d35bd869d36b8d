# The first denials of a cut lacked the mark

Status: fixed. It still shows in about one fleet of 700 if the code of the holds is taken out, so the mark rests on those too. That is measured, and not proved.

**Found by** the fault search, and on real agents by a model checking the recorded history.

**How it showed.** A fifth of a fleet was cut off, and 18 of its 883 denials had no `partitioned` mark. Near half the fleet, some gateways never marked.

**Cause.** Only the origin's count decided. That lags, and is an estimate. The denier had often seen the cut already.

**Fix.** A report that leaves out a gateway of the roster says if its sender is cut off. The origin takes it at once, and marks its answers for a moment, if it reaches under three fifths of the fleet itself.
Otherwise it first asks by other ways for 2 s, so one gateway with a wrong `expect_gateways` does not mark the answers of others. Only a gateway's own count goes into its reports, so marks cannot go round in a circle.

In the simulator, with 100 gateways:

| Cut off | Unmarked on the small side, before | After | Marked on the large side, before | After |
|---|---|---|---|---|
| 20, scattered | 4 of 2,338 | 0 of 7,560 | None | None |
| 30, a district | Not run | 0 of 9,998 | Not run | 0.8% |
| 40, scattered | 151 of 3,000 | 1 of 10,000 | 7% | 22% |

Those figures are from ten fleets. Of 30 others with 40 cut off, 7 had at least one unmarked denial in 600, and 11 once verdicts took 3 s. With 20 cut off, none had.

**Cost.** Near half, more denials on the large side are marked too.

**Tried in vain.** Taking such word at once after any fall of a quarter marked 4.5% of the large side's denials when 30 were gone, and 36% when 40 were.

**Test.** `search/opinion_test.go`, and `TestTheFirstDenialsOfACutAreMarked` for one and two fifths of 8 fleets. It now has 49% too, and allows no unmarked denial.

**The lag.** The script still failed now and then, 3.3 s after the cut. Views list suspects for a moment after the first verdicts, so origin and denier both still counted them.
Now an origin also counts without all suspects, while a neighbor is presumed dead and for 1.5 s after a verdict. If a quarter is missing by that count, an answer that leaves somebody out waits until it can tell, for 2 s at most.
The script then still failed in 1 run of 12, as that wait ended: the origin's count had stayed high, and its denier had spoken too early. That is from reading. So a denier also says that it is cut off if over half are missing by the count without suspects.
Of 24 simulated fleets of 100, those with an unmarked denial went from 7 to none with 40 cut off. With 30 there is none, and with 45 there are 2.
Requests came 100 a second. With few, an origin and its denier that both overestimate their side still give no mark.

**Also tried in vain.** Ending that wait with the last trial, or before the request's deadline, left 5 fleets of 30 with unmarked denials.

**The vote.** One count near half is off by up to a third, and the middle one of the neighbors' counts by under a fifth. So a gateway that counts under three fifths says so in Standing, and an origin marks its answers while most neighbors do.
Both sides looked each other up for 20 s, in 20 simulated fleets of 30, 16 of 100 and 2 of 400, half of them cut as a district:

| Gateways | Unmarked with 49% cut off: no vote | Vote at 4/7 | **Vote at 3/5** | Marked on the large side with 33% cut off, after 10 s: no vote | 4/7 | **3/5** |
|---|---|---|---|---|---|---|
| 30 | 40 of 2,756 | 3 | 0 | 2.9% | 4.9% | 7.5% |
| 100 | 583 of 7,419 | 48 | 2 | 1.9% | 2.2% | 4.8% |
| 400 | 201 of 3,697 | 5 | 0 | 4.6% | 5.4% | 12.6% |

The lower threshold lost, since a missing mark is a wrong answer. It was tried before votes were also taken during a trial, which took 3/5 from 11 to 2. With 45% of 100 cut off, 1 of 7,571 was unmarked.
The cost is the right half of the table, and that with 40% cut off, 37 to 76% of the large side's denials are marked, where 10 to 29% were. The warning still goes by the gateway's own count.

Only an exact count would end the rest. That needs a sum over the whole overlay, which cannot be had before repair has ended, and the first denials come sooner.

## With a better count

[A new count](../counting-the-fleet.md) has half the noise, and replaced the wait described above. In 416 simulated fleets of 30, 100 and 400 for each row, half of them cut as a district:

| Cut off | The small side's denials with no mark | The large side's with one |
|---|---|---|
| 20% | 0 of 91,506 | 0 of 91,520 |
| 33% | 0 of 91,515 | 205 |
| 40 to 42% | 0 of 91,520 | 53,906 |
| 47 to 49% | 4 of 91,520 | 91,468 |

The four were in one fleet of 30, 3.3 and 3.4 s after a cut of 14. None came later, so none was due to the count's noise.
Votes then counted suspects as living. They no longer do, and that fleet now marks all its 400. In 104 fleets for each row, no denial of the small side lacked the mark, of 22,880. With a third cut off, 226 of the large side's had it.

**Why no wait is added.** A denial waits for the silence of one gateway. The mark needs that of half the fleet, and in a quiet fleet most of those are first called only when the alarm for the first death arrives.
Take two runs of a quiet fleet of 30, in which the origin is among 14. In the first, the other 16 are cut off at 0 s. The subject and a few beside the cut are called at once, and the rest only just before the denial is due, as when the alarm is lost.
In the second, only those few die, and the links of the rest fade from just before they are called, for 1.5 s. Until the denial the 14 receive the same datagrams in both. In the second run a mark is false.
Only a wait tells the runs apart, and it would hold up denials whenever many are slow to answer. A second reader, another model, found that this shows no impossibility: the runs part within a fade.
The wait that did so cost dead ids 1.6 s, and still left 3 of 11,440.

The count's noise is no such limit. It could leave a gateway of a side of 49% unmarked for good, if most of its neighbors counted over 60%. Their middle count was under 56% for 99 gateways in 100, and that has not been seen.

## Small fleets, slow links, and the hold

To measure a hold we needed denials that lack the mark, so we searched where nobody had: fleets of 7 to 40, cut just under half, with 1, 5 or 50 lookups a second for 4 s.
From 18 gateways up, on field links, there were none in 44,800. Below that there were many, and not for the reason that this page gave. A handful have no vote, since they were taken to count one another exactly.

- The estimate made 4 of 3, since the lost still narrowed the lookouts' walks. Up to 8 in sight are now simply counted.
- The remembered size was one or two too low, so 7 of 15 passed for half *for good*. Up to 32, it is now the roster's, if the count is two thirds of that.
- Beside slow gateways the quick were denied seconds before the count fell. A handful now mark as soon as over half have been silent for a fade.

| Unmarked denials of the small side; fleets with one | 1,000 fleets of 7 to 17 on field links (74,500 denials) | 900 of 7 to 40, a quarter of links at 400 or 700 ms or 10% loss (40,500) | Large side marked, first column |
|---|---|---|---|
| Before | 259; 49 | 2,204; 92 | 12% |
| A handful vote too | 102; 13 | | 48% |
| Exact counts | 0 | 2,083; 78 | 13% |
| Exact counts, and a hold while the count without the unanswered is under three fifths | | 1,205; 73 | |
| **Exact counts, and the mark on silence. Chosen** | 0 | 35; 16 | 56% |
| That, with slow neighbors left out before they are suspects | | 35; 15 | |
| That, with the hold above | | 25; 16 | |
| That, with a hold while a quarter of the neighbors miss calls and one is not yet presumed dead ([patch](../patches/k08-first-denials-of-a-cut-unmarked.patch)) | | 12; 8 | |

With a third of a handful cut off, 4.5% of the large side's first denials are now marked, where 0.4% were.

The last hold does not end the bug, and storms with living suspects pay for it. On one seed at 300, give-ups went from 61 to 79 in `sites`, and from 547 to 625 in `storm-weather`, which broke a promise three times, against none. `storm` and `mixed-storm` were as before.
One seed is noisy, but a hold can only add waits. In what is left, origin and denier have adopted a verdict before their own slow neighbors are even overdue.

## After verdicts became quicker

Verdicts then overtook the vote more often. These are 130 fleets of 17 to 40 with the poor links above, and about 7,200 denials:

| Rule | Unmarked | The large side's marks with a fifth off, of 5,400 |
|---|---|---|
| As before | 26 | 0 |
| Overdue neighbors are left out, and a gateway's own vote marks | 2 | 10, and the test of that fails |
| **They are left out, and a third of the votes mark during a trial. Chosen** | 7 | 0 |

One more case was traced afterwards. An origin at the end of the line had four slow neighbors left, two of which voted. Its trials had just ended, and their views still listed the lost.
So a third now also suffice for 3 s after a verdict, and the count without suspects may bear them out. The table was not taken again.

## The origin's own vote

We cut 49% off 300 such fleets (`firstDenials` in the census's tests), with 50 lookups a second from each side. In two of the four fleets that failed, the origin's own count without the overdue was under three fifths,
but it was not among the voters, and the others fell one short of a third. It now counts as one, by a fresh count.

| | Unmarked, of 46,150; fleets with one | The large side's marks with a fifth off, of 8,949 in 50 fleets | With a third off, of 8,750 |
|---|---|---|---|
| Before | 10; 4 | 88 | 3,416 |
| Now | 6; 1 | 138 | 3,838 |

The six that are left are one verdict, 2.5 s after the cut (seed 243). Those origins counted 59 to 74% even without the overdue, and no neighbor of theirs had voted. A storm that takes a fifth reads the same.
Only a hold would mark them, and that has lost twice.

## Since losses near a slow gateway are held

We searched again, and found no denial that lacked the mark. The likely reason is that [several losses beside a slow gateway now wait](../../docs/design.md#blocks), which gives the count its time. That was not bisected.

| A quarter of the links have | Fleets | Denials |
|---|---|---|
| 400 or 700 ms, or 10% loss, as above | 900 | 137,422 |
| 400 or 700 ms | 120 | 14,269 |
| 90 or 150 ms, or 20% loss | 200 | 39,977 |

[A patch](../patches/k08-mark-while-a-third-is-awaited.patch) marks without any hold, as soon as a third of the neighbors owe an echo. It had nothing left to gain in those 120 fleets. With a fifth cut off, it marked 196 of the large side's 2,529 denials, against none of 2,898. It lost.

## Without the holds

The mark must not rest on those holds, so we switched them off. The bug came back, also in fleets of 300. Each origin at fault counted the lost who were still in the views of its slow or silent neighbors. Those drop them seconds after the quick have denied them.

Such views now count for nothing while neighbors are missed. And during a trial, a gateway whose own count is within a ninth of half marks without waiting for votes.

These are the denials of the first 5 s, with a quarter of the links poor.

| Fleets, and the share cut off | Rule | The small side's with no mark; fleets with one | The large side's with a mark, with a fifth off | With a third off |
|---|---|---|---|---|
| 600 of 17 to 40, 49% | Before | 14 of 10,168; 7 | 0 of 3,161 | 181 of 3,087 |
| | A gateway's own count under three fifths is enough | 4; 4 | 10 | 375 |
| | Slow gateways in sight count for nothing either | 0 | 3 | 1,336 |
| | **Slow and silent neighbors' views count for nothing** | 0 | 0 | 129 |
| 400 of 7 to 30, 49% | Before | 7 of 3,686; 2 | 22 of 1,697 | 83 of 1,128 |
| | Those views count for nothing | 15; 2 | 22 | 90 |
| 600 of 7 to 30 | **That, and the ninth** | 0 of 5,284 | 68 of 3,041 | 295 of 1,972 |
| 48 of 280 to 303, 49% | Before | 13 of 3,038; 9 | Not run | 13 of 739 |
| | **Both** | 1 of 3,044; 1 | 0 of 789 | 85 of 740 |

On 800 fresh fleets of 17 to 40, one still had 7 unmarked denials. Its origins missed one to three of ten neighbors, and counted 13 to 15 of 23 where 11 were left. The one in the larger fleet counted 74% of a size that was a tenth too low.
A storm that takes a third reads the same, so only a wait would mark those.

At 1,000, those rules had `mixed-storm` mark 186 answers, where 0.6.1 marks 11. With most neighbors slow, too few views were left for a count. So slow views are now left out only if they are a third at most, and the ninth holds only up to 256 gateways.
That took it to 1, against 29 on the same build without the first rule. The first 600 fleets still have no unmarked denial: none in 10,639 without the holds, and none in the 194 that the holds let through in those 5 s. The other rows were not taken again.

`TestViewsThatMayBeOlderThanTheFirstDenialsDoNotHoldTheCountUp` fails without the first rule.

## With the holds as they are

What is left without the holds can be mended only by a wait, and the holds are that wait: they keep several losses beside a slow gateway. No setting turns them off.
So we searched the whole product, on fresh seeds, with 49% cut off and lookups from the cut on.

| Fleets | A quarter of the links have | The small side's denials | With no mark |
|---|---|---|---|
| 800 of 17 to 40 | 400 or 700 ms, or 10% loss | 116,900 | 0 |
| 450 of 7 to 40 | 90 to 1,400 ms, 10 or 20% loss, or 64 or 128 kbit/s | 96,281 | 0 |

The test that allowed one fleet of eight now allows none. Whoever shortens the holds should repeat this search, with `firstDenials`.

We also cut a quarter off 150 fleets of 40 to 256, for 4 to 20 s, and asked through the heal. They had started 3 to 41 s before, half were cut as a district, and a third had poor links.
None of the small side's 24,741 denials lacked the mark, and 3 of the large side's 6,239 had it.
