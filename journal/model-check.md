# Checking that a denial is safe

## Problem

Tenure lets one gateway deny an id from its own table. That is safe only if a joiner is not acknowledged while some gateway has it in range and knows nothing of it.
The argument was short: being neighbors is mutual, so the joiner waits for all in its own range. But a joiner learns of them from views, and views change while it reads them.
Random runs seldom put two joins, or a join and a fade, into the same half second at the same place.

## The model

`internal/lab/judge/model` visits every state of 3 to 5 gateways, in every order of their roles. It restates the rule and the join, since the real layers hang on timers and cannot be
compared as states, so it can drift from the code. Ranges come from the real `skipplus.Walk`. Bits matter only through them, which leaves 1 pattern for 3 gateways, 2 for 4 and 11 for 5.

- One gateway is the judge. Only its denials are checked, so the others need no tenure, and keep no views once acknowledged.
- A lost message is a step not taken. The judge may miss any view for any time.
- Any two gateways may meet, however they heard of each other. A meeting is one step, and gives a joiner the other's view.
- There is no clock. One step ends all waits at once, whenever the assumptions allow.
- A gateway that no reachable one holds is in an outage of its own, and may be denied.

A second model has four rosters and a newcomer, with saves, pulls, crashes and a blackout. It fails when even one trusted roster lacks the acknowledged newcomer.
A third has a row of rosters pull another fleet's ids, a page at a time and for any number of waits. It fails when one speaks that lacks any, a wait after the fleets met.
Junk, relays, goodbyes, generations and queries' routes are in none.

| Assumption | What stands behind it |
|---|---|
| At some moment of each wait, all hold those whom they want and can reach, and the judge has their views. So too before a verdict on one that runs | A wait is 2.5 s and three round trips. An acknowledged stranger within a tenure restarts it |
| A fade ends before a verdict, and before a wait that began in it | A fade is at most 1.5 s. A verdict and the shortest veto take 2 s |
| After the wait for the spread, what one running roster had, all have | News is pushed, and each Sync carries a digest |
| A roster that has a neighbor to pull from gets a page in each wait | A sign lasts two waits. Links or processors that stay full for longer, at every gateway that has more ids, would break it |

## What it found

With every clause of the first design on. All are runs of the model. Only the last was reproduced on the real code.

| False denial | Mended by |
|---|---|
| The judge fades, and views drop it. A gateway joins meanwhile, and the judge comes back with its tenure whole | A neighbor that has lately lost one of its own has the joiner wait as long as a tenure needs |
| A joiner and a gateway that has just died together displace the judge from the only view that listed it | The same, and the joiner waits after a loss of its own |
| Two joiners do that | A joiner waits if a neighbor is joining too |
| Two joiners meet only each other, and count as placed. One then meets an acknowledged gateway, whose view it no longer reads | The same, and obstacles are looked for until the acknowledgement |
| The only neighbor that lists a blocked gateway is displaced or restarts, and its view goes without a trace | A dropped view leaves the same short veto as a changed one |
| An old verdict on a blocked gateway keeps that veto from starting | Only a verdict of the last few seconds does |
| The neighbors that had the news die, and the wait for the spread runs out all the same | Each neighbor states how long its own news still needs, and after a loss the joiner asks again |
| After a blackout, old disks come to trust one another. A neighbor with a newer disk catches up from them, and lets the newcomer straight back in | A roster that has just caught up has joiners wait. The first try hid its digest meanwhile, so nobody pulled from it: a unit test showed that, and the model could not |

The model of merges was written after the [signs](roster.md#merges). Without those of a pull it finds the omission that real processes showed, and without the naming of joiners the one that the search found.

The first design waited only for neighbors that had not found their own place. Patching that failed three times in the model: a gateway counted as placed only with an acknowledged
neighbor, then looked again, then waited until those it displaced were held by others. Each left a longer run. One rule ended them: a join is quick only among calm, acknowledged neighbors.

## Bounds

A is acknowledged at the start, J joins, and the judge is in lower case. All of these are safe.

| Fleet | Faults | States |
|---|---|---|
| aAJ | a crash, a return and a fade; a block and a fade; deafness | 45,518; 6,978; 841 |
| jAJ | a crash and a return | 15,869 |
| aAJJ, jAAJ | none | 19,936; 6,509 |
| aAAJ | a crash | 27,483 |
| aAAA | two crashes and a return; a block, a fade and a crash | 144,859; 270,061 |
| aAAAJ | none | 20,464 |
| Rosters | two crashes; a blackout | 62,991; 101,367 |
| Merge of 3 rosters with 6 ids | the other fleet founded; not yet | 3,634; 2,400 |
| aAAJ (`-deep`) | a fade; deafness; a crash and a return | 102,833; 100,905; 683,381 |
| aAJJ, aJJJ (`-deep`) | a crash; none | 396,333; 215,360 |
| aAAAA (`-deep`) | a crash and a return; a crash and a block | 1,231,936; 745,993 |
| aAAAJ, aAAJJ (`-deep`) | a crash; none | 9,152,810; 9,571,028 |
| Rosters (`-deep`) | a blackout and a crash | 775,830 |
| Merge of 4 rosters with 8 ids (`-deep`) | founded; not yet | 3,451,791; 2,601,605 |

`go test ./internal/lab/judge/model` takes a few seconds, and with `-deep` about a minute on four cores. The test also takes away each clause and
assumption in turn, and wants a denial each time. `-v` prints those runs.

## What is left

- **A block and a fade just after its verdict, in a large fleet on quick links.** The code keeps `VetoOutlastsVerdicts` only where ways are few.
- **A block and a crash during a join.** See [K5](bugs/k05-block-and-then-the-last-view.md), which also has the runs with a block that are mended.
- A merge has one direction, and one or two bridges. Two are safe for 3 rosters and 6 ids (17,843 states, and 21,685 if the other fleet is not founded). If the second did not name its joiners, a sign from a roster that lags could be no news to one that is further on.
- With five gateways, nearly all are neighbors. A chain of joiners that hide one another needs six or more, which the search cannot finish.
