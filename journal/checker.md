# One checker for simulated and real runs

The problem: nine promises, most of them conditional ("once faults stop", "from its component",
"while the rest stays one overlay"), must be judged from a record that may come from hundreds of
machines, with some missing. A checker that excuses too much proves nothing. One that excuses too
little gets ignored. [docs/checker.md](../docs/checker.md) has the rules; this page says why.

## Truth first, then requests

| Option | For | Against |
|---|---|---|
| Judge inside each runner as it plays | No record to keep | Two checkers, and no machine knows enough alone |
| Merge all events by time, and judge in one pass | One read | A verdict on an answer needs facts from up to 10 s later, and a fault's end from another machine |
| Read the fleet's events, work out what was true, then stream the requests (chosen) | Requests need no order and almost no memory | Changes of neighbors are held in memory, 40 bytes each |

Only the last was built. Its cost is mostly the requests': a record of 60,000 gateways and 25 million requests is checked in 83 s and 645 MiB on one core
(`go test ./internal/lab/judge/check -run - -bench . -requests 25000000`).

A whole oracle for 60,000 takes 0.33 s. One for each fault would be 44 minutes for a rejoin of 8,000.
So faults are grouped in bursts, and the oracle walks again only for the neighbors of gateways that
came or went. A test holds that against starting afresh.

## What counts as connected

P2 needs weak connectivity, but the record shows only stable sets.

- *Assume each side is connected.* This blames a survivor whose every neighbor died.
- *Use stable sets alone.* A fleet that forgot its other half looks like two sound overlays, so P7 could never fail.
- *Add what a gateway was given or lost* (chosen). This can demand more than a gateway with a small
  lost set could do. A false alarm gets looked into, and a false pass never does.

It hid one mistake all the same. The `acceptance` scenario built its garbage tree from addresses
that had since been swapped. The checker judged three overlays and passed them, and only the
"3 overlays" in the summary gave it away. Since 812e3f2 such a phase gets a note.

## Excuses that name a gateway

The first checker passed four broken gateways. One that never said not-found or `complete` passed `calm`, with every range given up.
One that denied 3,691 of 13,338 live lookups passed `lossy`. The cause was the same each time: an excuse was a property of the run
("some link is slow", "a fault under 30 s ago"), and a fleet under a rollout always has one.

Now each gateway has its own list of troubles, a request may draw only on those of its origin and target, and the report counts every use.
`broken_test.go` plays real gateways and changes their answers. Its late survivor also trips a core whose hold-down is really taken out.
That took some aim: a fade of 1.5 s that began 1 to 2 s after the storm caught it (about 100 violations), and one at 0 s or from 2.5 s on did not.

| Question | Options | Chosen |
|---|---|---|
| Does a fault at a flank excuse a refusal? | Yes (d4a3e84): the old core failed 17 of 1,000 clean chaos runs, and passed `slow-radio` at 300 with 249 requests given up. No (bbfe129): it fails about 13% | No. The promises excuse only an origin or target, and P9 is about just this |
| A refusal with nobody left to ask? | In 7 of those 17, all the origin's peers were in crash loops. P8 then forbids any definite answer | Excused, and counted |
| A survivor whose every pointer died? | P8's words cover it, since a third of the fleet could reach it. But nobody knows its address | Excused for 30 s, for that gateway only. It used to excuse the fleet |
| A join that is withdrawn? | It used to end P8's cover, so a gateway could pass by giving up | The cover lasts until the gateway stops |
| Must each side of a gap have a witness? | That was how the first core earned not-found, and no promise. It flagged a former neighbor that rightly denied a gateway beyond the end of a partitioned line | A witness, or 1.5 s of silence, or a goodbye. That is looser after 1.5 s, and for ids that no gateway has, where not-found is true anyway. For the living it is stricter: denying a paused or partitioned gateway used to pass whenever there were witnesses |
| What is a loop? | The record has no paths, and n hops can never be reached where lookups stop at 24. Over 16 hops is nearly three times the most that a stable fleet takes, but a sorted line takes 23 with no loop | Over 16, unless the overlay is being rebuilt and as many gateways lie between the ends. A loop that is cut short shows only as a refusal |

## The measure

Storm p99 covered live lookups alone. In `storm` at 1,000 that was 151 ms, while dead ids waited 7.9 s. It even improved when a mechanism
was taken out and ranges gave up. It now covers all answers, and each kind is shown alone.

An answer with an excused denial was left untimed. A range that rightly omits an unreachable member is the slowest kind, so that hid the worst
of a run. It is now timed like any other, and counted apart as well.

The client used to cut each attempt at 3 s, which threw a proof away just before its last verdict. It now hands over all that is left of its 10 s.
That alone changes the figures of one and the same core, so builds must be compared with one client: [the baseline](baseline-0.3.md) has both.
A range that is kept waiting is no longer refused, so each 3 s of waiting counts as a refusal for `ranges_complete_ms`.

Windows slide, since fixed ones can split a burst in two. Copying and sorting each window would be ten times the work. So each
second's waits are sorted once, and a percentile is a binary search on the value across the seconds of a window.

## The fine print

The manual gives the rules in brief. These are the cases at their edges.

| | Broken when |
|---|---|
| P1 | An answer names another id, or a gateway that did not run at that address at any moment of the attempt. A page is out of order or bounds. An attempt at a running origin outlasts its timeout. A request never ends |
| P2 | Stable sets do not equal the oracle's by the bound, or do not stay so until the next fault, or temporary pointers do not drain. One held for under 10 s afterwards does not count |
| P3 | While the fleet is exact, a lookup takes more than 3·log2 n hops. A degree above 6·log2 n in exact SKIP+ is reported, and is no violation |
| P4 | A denial or refusal after 30 s with no fault anywhere, or an omission while the fleet is exact. A converged start counts as those 30 s |
| P5 | A gateway passes its datagrams or bytes in any stretch as long as its round, or sends over 1,200 bytes at once. A table grows past 2,048 pointers by anything but planting. Only the simulator meters across a restart |
| P6 | By P2's bound, a join is unacknowledged, or an overloaded fleet is not repaired. A lookup loops: it takes as many hops as there are gateways, or over 16 (unless it was walking along a line that was still being rebuilt) |
| P7 | By P2's bound, the sides of a healed partition are still apart |
| P8 | Any other denial with no excuse. That includes a target that was paused or partitioned off under 1.5 s before, which may yet be a fade, unless a fade had silenced it before (also before a crash), or a block stood and the outage did outlast a fade. Or not-found from a gateway that has not joined or has no neighbor. Or, with no possible witness on one side of the id: not-found from a gateway that has been alone since the last datagram that could still be on its way, or within 1.5 s of the target's going silent, unless it said goodbye or an excuse already covered it. Planted garbage and heals excuse the last two. Or an unmarked denial that [the clause on heals](#the-clause-on-heals-and-p9s-exception) forbids |
| P9 | Any other refusal with no excuse |
| `target` | A phase's `converged_by_ms` is missed, and P2's bound is not |
| `crash` | An agent process ended by itself |

P2's bound is 90 s × (log n / log 1,000)², at least 90 s, plus a round for every 384 pointers that the busiest hub was given or is known by.
Beyond a round trip of 1 s, bounds and the client's timeouts grow in proportion: for a request, by the path from its origin to the slowest gateway
that it asks about; for repair, by the slowest gateway. The measure's 10 s does not grow.

For watches:

| | Broken when |
|---|---|
| P1 | `up` names a gateway that has not run at that address since its last `down`, nor in the last 25 s. `left` follows no clean stop. `suspect` or `down` names one that was not up |
| P8 | `down` would be a violation as a not-found asked 8.5 s earlier, with the same excuses |
| P4 | A synced list lacks a gateway that has been findable for 30 s, or since the watch began. It holds one that has been gone, moved or restarted for 30 s. A watch of up to 256 stays stale for 60 s with no fault on its origin or members |

Lists are judged at each `synced`, and every 5 s. A bad link, a block, a partition or an upheaval at either end excuses an outdated entry.

P2 holds for each weakly connected component, so the checker works the components out after each burst of faults.
A pointer connects if a live gateway on the same side answers at its address, whatever id it names. These count:

- stable neighbors, any that a gateway gains before the next fault, and seeds;
- planted and introduced pointers, until the fleet is next exact;
- neighbors that a gateway lost while they were out of reach, or had when it stopped, for as long as it keeps its memory or disk.

The checker assumes that a gateway keeps the last two kinds, so it errs toward demanding a repair. A change of links never releases
gateways from being one overlay. If a timed phase has more overlays than its partitions explain, a note says so.

Each fault has the span in which it took effect, and each writer states its clock error. A time within that doubt is read in the gateways' favor.
Past a file's last mark, or if it is lost, its gateways are out of sight: answers about them cannot be wrong for being stale, and the others
must only agree on whether each still runs.

## Where the checker was wrong

| First rule | How it showed | Now |
|---|---|---|
| A gateway that is alone may not say not-found | The chaos search flagged one 0.4 s after its only neighbor crashed. A grace of 10 s (40f5466) was an invented number, and flagged one more at 12 s | The promise's words: it must have a neighbor in its recorded table (19d4f76). That was still weaker than P8: it let a survivor vouch with only the dead in its table. Now the origin must also be joined, and each side of the gap needs a possible witness. The product passed that unchanged, in 2,000 clean chaos runs |
| A paused gateway is at no address | A request waited in a paused gateway's socket while the address changed, and was then answered. No protocol can tell that from a move just after the answer | It must have held the address, and have run, during the attempt |
| Twice field load is overload | In a fleet of 10, seven requests in a second did it. That mislabelled a P2 as P6, and could have excused refusals | It also takes 100 requests a second |
| Ranges are complete after the last refusal at a joined origin | A run with no fault "recovered" after 33 s, from a stray timeout. Cold starts showed 0 s with a p99 of 7 s | Late refusals must repeat, and origins that are joining count |

## P8 as restated

The search found two denials that the promise allows and the checker did not. Reading the promise against the code again showed four excuses that it does not give.
`answers_test.go` has a history on each side of each line.

| | Before | Now |
|---|---|---|
| Looser | Junk planted in a paused gateway upset no overlay, since a paused gateway is in none | It takes effect, and its 30 s begin, at the resume. While it sleeps it excuses nothing |
| Looser | A fade counted toward the 1.5 s of silence before a pause, and not before a crash | Before both, if the fade lasted until then |
| Looser | The faults of a gateway's only link excused nothing, unless it died | Where blocks leave just one gateway that reaches the target, its outage or bad link excuses as the target's would. Its fade does not |
| Stricter | Any pause of the target excused 30 s | Only one of over 1.5 s, or within 1.5 s of other trouble on its link. A shorter one is a machine short of CPU |
| Stricter | A pause, bad link or isolation excused a gateway that had since restarted and been acknowledged | Only what befell this run of it |
| Stricter | The origin's bad link excused any denial | It excuses none, as P8 has it. For 0.3.0 it was only narrowed, to targets that had not started meanwhile |
| Stricter | A black start excused all denials until the overlay was exact | Only refusals, and denials of those not yet acknowledged |

It is stricter than the words in two places. A steal excuses no denial even if it stalls a gateway for over 1.5 s, since the record has no stalls.
And a fade of a gateway's only link is not added to a fade of its own. Islands that return apart after a black start, and know of each other only by a
lost address, would also be blamed for what is really a heal. That has not happened in 500 searched black starts.

## The clause on heals, and P9's exception

56ad384 reported a false outage, unmarked, in every heal of a control center's cut, and the checker passed it: a heal excused every denial until the overlay was exact, and the record had no marks.

| Question | Options | Chosen |
|---|---|---|
| Where is the mark stored? | A new format, or a bit in the stored outcome | The bit. Earlier records open as they are, and have no marks, so the clause never applies to them |
| Requests come in no order, so how is "has marked" known? | Judge the denials afterwards, or read the requests twice | Twice, and only if a partition has a small side. Judged afterwards, a denial would not count as 10 s in the measure |
| What is three quarters? | Of the scenario's rows, or of those that run | The far side counts only those that were findable as the cut began, and the near side all that may have run during it |
| What still excuses? | | Garbage in the origin's overlay, and a restart of the origin, until it marks again. After the heal, also the target's own trouble, a block or another cut |

A watch's `down` and `synced` can both give the mark and owe it. A cut that is made of blocks is not held to the clause.

P9 lets a gateway that has just said that it is short of CPU be waited for longer. The record does not show what it said, so a pause or a steal in the last 10 s stands for that.
The excuse covers only ranges that hold it, that are sent while it is silent, and within 3 s of its falling so, or 20 s if any other gateway was short of CPU too. A gateway that stalls and runs on earns nothing.

## Scenarios

Ten times what the budgets allow was first put at 400 lookups a second a gateway, from 160
datagrams a second and four a lookup. At 100 gateways, 85% of that flood was answered: lookups are
packed, and a budget carries about 200 a second. A true flood of 1,000 gateways would be 30 million
rows. So 50 adjacent gateways flood one another, at any size, and about 73% of their lookups give up.

Phases last 20 to 40 s, because the scenarios are run hundreds of times. P2's 90 s would never
elapse in them, so each timed phase sets its end as a deadline. A miss there fails the run,
and is reported as `target`, not as P2.

The first storms were the ones that the core had been tuned on. `weather-scan`, `narrow-scan`, `reclosers` and `black-start` come from an earlier script, which fixed every
figure. Ours draw each figure from a band that begins at the script's, so that a core cannot be fitted to one shape, and no seed is mild by design.
On the core of 8ef3dc8, at 1,000 gateways with 3 s attempts, seeds 1 and 2:

| | The script | Ours |
|---|---|---|
| `weather-scan`, given up | 5,058; 5,699 | 6,755; 7,529 |
| `narrow-scan`, given up | 1,402; 1,025 | 2,631; 2,292 |
| `reclosers`, damaged p99 | 4.4; 5.5 s | 4.1; 9.9 s |
| `black-start`, given up | 3,875; 3,779 | 8,158; 3,710 |

Elsewhere the survivors take over the requests of the dead. In a black start that would put the whole fleet's load on the first three to return, and measure
only their budget, so there load shrinks with the share that runs. Each of the four is written once, as a part that `storm-random` also draws.

## Stored records

A machine's plan holds a digest of its scenario, taken over Go types as JSON. Adding four fields changed every digest, and `merge` called the records of 68a61b5
another scenario's. Ignoring the digest would have lost the check, and a new one would be a third to accept. So both released forms are accepted, new fields
stay out of the JSON while they are zero, and records that both releases wrote are test data. A packed record stores timeouts as differences from 3 s: that figure
was the client's constant, and is now the format's own.
