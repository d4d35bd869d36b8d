# One rule for not-found

## The problem

Release 0.2.0 could deny a living, acknowledged gateway at will. Nine kinds of evidence led to a denial, and several were notices: if one was lost, the denial came anyway.
The widened search (`fernlab chaos --vary links,pairs,watchers`) had 211 denials in its first 15,373 runs on that core. Seeds 70004719 and 70008404 show the lost notice of a return,
and 70001043 and 70002438 a join beside fading witnesses. The release before had patched such cases one by one, and the core had grown 2.4 times.

## Options

| Option | Built | Outcome |
|---|---|---|
| Patch claims, witnesses and vigils further | In 8ef3dc8 | 211 denials in 15,373 runs. Each fix added a notice that could be lost |
| Tenure for lookups, claims for ranges | No | A join would have had to satisfy both rules, and that bridge was to be thrown away within hours. We replaced both at once (e97894e) |
| Tenure that a flank inherits from its dead neighbor's last view | No, reasoned only | It saves the 2.5 s wait, but the last view can lack a gateway that joined just before the death. That is the lost notice again |
| **Tenure, with vetoes** | e97894e | 1 denial in its first 4,000 runs; see [the search](tenure-search.md) for the rest |

The rule: a gateway denies an id only if that id has been in its SKIP+ range for a while, during which it was awake and heard its neighbors, and nothing vetoes it.
Being neighbors is mutual, so a joiner can find all who could deny it, and is acknowledged only once they hold it. A lost message leaves a veto standing or a join waiting.

## How the age is kept

A clock for each stretch of each level would have been a new table to scramble and repair. A gateway instead keeps its *former* neighbors for a while, and lets them go on ending its range.
Tenure of any age is then the ordinary SKIP+ walk over the neighbors and the former ones that are younger than that.

There are two ages. *Recent*, 2.5 s and three round trips, serves once a query has met the id's closest kin, who would know of a survivor. *Settled*, 15 s more, serves for a denial on the way.

## What failed

The [model check](model-check.md) found eight kinds of denial in the first version, all of which the simulator had missed:

- Four concerned joins. A joiner trusted its neighbors' views to be whole, but a fade, a fresh death or a second joiner can each push a gateway out of a view.
  One change closed all four: beside any of those, a join waits as long as a new tenure does.
- Two concerned vetoes that vanished at once when the view that held them was dropped.
- Two concerned the [roster](roster.md).

The simulator found others. A survivor on a 3 s round trip is not found within 2.5 s, so the neighbors of slow gateways now introduce them.
On 1,000 real processes that all started empty, parts of the fleet acknowledged themselves before they had met the rest, so founding now waits until the adjacent neighbors are still.

## Wrong guesses

- That confirmations would make all joins quicker. Calm joins went from 1.4 to 0.5 s, but in a storm's return nearly every joiner stands beside another, and p99 went from 3.3 to about 5 s.
- That the verdict could count from the first missed probe. That denied a gateway that was blocked and then faded; see [failure detection](failure-detection.md).

## Why this one

It has one thing to get right, it can be model-checked, and many gateways hold tenure for an id at once, so a dead district has no single flank to crowd.
It costs slower joins in a mass return, and about 0.3 s on a lone crash.

## Where many have gone

At 60,000, `partition-interleaved` falsely denied 5 to 9 lookups in each of three runs, 4 s after the cut, while 1,000 and 8,000 showed none. Repair there can take longer than a new tenure does.
Holding back only the tenure that was gained after half the neighbors had fallen silent (bd5a72b) left 11, 5 and 0. It must also hold back what was gained just before.
On the first 17 s of seed 9101, that took 3 denials to none, with a threshold of either 40% or 25%. We kept 25%. It costs `partition` at 8,000 a damaged p99 of 7.2 s, against 5.3.
The denials were not traced one by one, and a wait that follows repair's real progress would be better than a fixed one.
