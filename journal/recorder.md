# The recorder

## The problem

At 0.6.1, `runtime/node` decided what is stored and confirmed, among 11 mutexes and 13 timers, and the simulator ran none of it. Its copy of the save timer lacked the saves during a cut, so the test of [r001](bugs/r001-run-that-no-disk-has.md) never met that bug's fix.

## The shape

`runtime/recorder` has no goroutine, lock, clock or file. A driver gives it inputs with `Step`, and gets work from `Ready`.

| Part | Decides |
|---|---|
| `Recorder`: `peers.go`, `sightings.go`, `record.go` | When each file is saved, put off and tried again, and when the outage list is ticked |
| `feed.go`, `testimony.go` | When the roster and the retirements can be trusted, what the list is told, and what it tells the core |
| `Decision` | One request: wait for the retirements, look who is dark, make and save it, have it confirmed |
| `FolderCheck` | Whether a folder that was kept under another key is this fleet's |
| `Confirmation` | [Who must have stored it](confirming.md), for revocations too |

`store.Saver` and `store.Record.Update` do the writes, on any `files.System`. Only the keeper calls them.

- **It reads the core through a `Host`,** and is not handed copies. Most events only move a deadline, so copying the core's state for each would cost more than the work.
- **A request is a machine of its own.** In one machine, each wait for the ledger would have needed a queue of requests.
- **The ledger keeps its mutex and the scribe.** Clients can lock it for long, and the protocol must not wait. So `Ready` returns a `Feed`, which is applied elsewhere.
- **Only fleets made by `recorded` have it in the simulator.** Giving it to all would change what every other test's disk holds.

## The keeper

The first step left 5,463 lines in `node`. They still decided whose a folder is, how it is opened, what the keyring saves and when a revocation is confirmed. The simulator had a shorter copy of some of that, and none of the rest.

`runtime/keeper` now has all of it, with no goroutine, lock, clock or file, which a test checks. It asks a `Driver` for turns, for a wake-up, for requests to the fleet, and for jobs at the disk. There are two drivers: `node/keeping.go`, and `lab/run/recorded` over `memdisk`.

- **It calls its driver, and has no `Ready`.** A save of the record must call the core in its middle, and setting a folder aside does so four times. Returned as lists of work, each would have been cut into several states. That form was not built.
- **So the simulator runs each job as a coroutine.** It waits at every sync, and before every turn, while the fleet goes on. That gives slow and hung disks, and kills in mid-job.
- **Jobs wait in one queue,** where goroutines used to race for a mutex. A job takes its snapshot when it begins, so an old one cannot overwrite a newer.

| Where the lines are | Before | After | What happened |
|---|---|---|---|
| `node` | 5,463 | 2,357 | It has 6 mutexes for 11, and 9 timers and sleeps for 19 |
| `keeper` | | 2,701 | Made deterministic. Loops that slept are timers, and goroutines that waited are callbacks |
| `watches` | | 507 | Moved behind an interface. It keeps its locks, and the simulator runs it too |
| `outlet`, `resolve`, `seat`, `clock`, and `transport/replay.go` | | 1,007 | Only moved |

**Nothing was saved in all: the sum grew by about 1,100 lines,** for interfaces, callbacks, comments and imports. What was deleted is the simulator's copy of the opening, the saves and the requests, about 200 lines, and its driver has taken more than that.

Tests caught two mistakes of the move. The disk's queue shifted before it read its first job. And events that were each dated by the clock no longer shared their dates, which two tests of memory showed.

## The search

`TestNothingConfirmedIsLostAndNoOutageIsHidden` plays 40 steps among 12 gateways, with two centers: decisions, returns, cuts, blackouts, power cuts in mid-write, full disks, restores, lost disks, steps of the clock and trims.
Its model keeps only whether the last thing to happen to a gateway retired it. At each confirmation, it also reads what two disks have synced. A run takes about 2 s of processor. Give `-first-seed` and `-seeds` for more.

| With this fix undone | Runs of 20 that fail |
|---|---|
| Another disk must confirm | 20 |
| A retirement says that only an inventory named its id | 6 |

It has two excuses, in `excuses_test.go`. They once covered any power cuts in a partition. Each now needs the conditions of [its proof](bugs/r001-run-that-no-disk-has.md): who lost power, on which side, and in which order with the run.
With the earlier ones, and before the keeper, none of 2,000 fresh runs failed (seeds 20000 to 21999).

| It found | Cause |
|---|---|
| An id that was never installed, listed after its second undoing | A center that had missed the first undoing compared the dates of two retirements. Such a center now keeps no entry for that id |
| A good retirement undone, with the first form of r001's fix | A center spoke for retirements that had only just reached it at the heal |
| A history that lost a gap, and failed a read | [A torn line was made whole](bugs/n-torn-line-is-made-whole.md). 0.6.1 has that too |
| A good retirement listed with `order_unknown` | The price of r001's fix: one witness had lost power while the gateway still ran beyond the cut. The excuse had covered only the centers' power, and was widened |
| An unreadable first line of the outage file | The disk's model tore a write within a sector. That line is rewritten in place, and relies on whole sectors, so the model now keeps those. A disk that tears one gives a warning and a list that is not complete for a day |

Real agents also played the lead about undoings under 0.5.0: an upgrade straight or by way of 0.6.1, a rollback with more decisions, and a second upgrade. All 8 checks of the lists were right.

## The searches of the keeper

`TestNorWithSlowDisksAndFoldersInDoubt` adds disks that are slow or hang, wrong keys, a new key for all, crash loops and kept pictures. `TestNoConfirmedRevocationIsLost` revokes among such disks. `TestNoRecordCrossesBetweenTwoFleets` moves a center between two fleets.

| With this fix undone | Runs of 20 that fail |
|---|---|
| Another disk must confirm | 20 |
| A retirement says that only an inventory named its id | 8 |
| [A change that has failed is not made later](bugs/n-failed-retirement-takes-later-deaths.md) | 8. None, until a step had the disk hang just as the request came |
| A witness says that it has stored a retirement only after the write | 8. None, until a step made all witnesses slow at once |
| Nor does it say so of revocations whose write has failed | 2 |

**5 of 2,000 fresh runs of the first failed** (seeds 30000 to 31999), and 8 listings were excused. The first 460 or so came before the fix of the lineage, and all before that of the late return.

| Seed | What happened |
|---|---|
| 30099 | [A hidden outage](bugs/n-retired-between-two-blackouts.md), which the earlier excuse would have covered |
| 31760 | [A lost retirement](bugs/n-late-return-undoes-a-retirement.md), now fixed |
| 30728, 31113 | Listed with `order_unknown`, after decisions that crossed in a partition with two blackouts. By their logs the manual's rule covers both, and the model lacks that case |
| 31772 | Listed so too. A witness lost power 3 s after the death, in the save that had that. The excuse allows no time for that save |

The excuses were not widened for those three.

**After both fixes, 7 of another 2,000 fresh runs failed** (seeds 60000 to 61999), and 5 hidden outages and 9 listings were excused. Each of the seven lists a gateway whose retirement should stand. None hides an outage.

| Seeds | Cause | Change |
|---|---|---|
| 60330 | A full disk brought back the third-last undoing, which [an entry no longer named](bugs/n-marks-agree-by-chance.md) | Entries name 16 |
| 60283, 61319, 61942 | A retirement crossed an undoing, and clocks were lost both before a decision and after one | The model allows `order_unknown` |
| 61826 | Retired [between two blackouts](bugs/n-retired-between-two-blackouts.md), and the other side saw it until the cut | The same |
| 60504 | An undoing in a folder in doubt is on no timeline, and passes for the retirement's successor | The model allows the listing |
| 61795 | A restored backup brought back an unconfirmed last decision | The model allows it |

The excuse for a witness's power cut now allows 10 s for its save, which covers 31772 by its description. That seed no longer fails, with or without it.

Fresh runs then found two more bugs of the product.

| Seeds | Failed | Why |
|---|---|---|
| 70000 to 71999 | 2 | The list lacked `order_unknown`, since it compared the undoing's date with its own clock. It now goes by when the doubt came |
| 820 from 72000 on | 1 | [A marked down left the list incomplete](bugs/n-marked-down-leaves-the-list-incomplete.md) |
| 920 from 74000 on | 0 | |

**The last 2,000 fresh runs of each search had 2 failures each.** Those with slow disks (seeds 320000 to 321999) had 9 listings excused. The plain ones (330000 to 331999) had 7, and 2 hidden outages.
Each failure lists a gateway whose confirmed retirement should stand. None hides an outage.

| Seed | Cause | Fix |
|---|---|---|
| 321767, 321835 | [Of two retirements, the merge kept the weaker](bugs/n-merge-keeps-the-weaker-retirement.md) | A sighting that a retirement has followed ends no other |
| 330343 | A clock that was behind hid that an undoing had crossed the retirement, so the list gave no reason | [Entries name retirements too](bugs/n-undoing-in-doubt-beats-a-retirement.md) |
| 331163 | A witness lost power before it had saved the gateway's end | It [asks who saw that end](bugs/n-storm-casts-doubt-on-a-retirement.md), and saves an end at once |

Those causes are from the logs and the code. The fixes went in together, so only that of 321835 was seen to work by itself.

**The excuses for listings were then narrowed.**

| Excuse | Was | Is |
|---|---|---|
| Between two blackouts | Any death in the cut | Only one beyond the cut, and after the side's last save plus its clock's reading, less 20 s |
| That, and a witness's power cut | Whatever else was decided | Not once a center on the gateway's own side has retired it |
| A folder in doubt | Any crossing | Only if that agent has restarted since |

About 2,400 more runs, on builds in between, found three older bugs: [a center that loses power as it retires](bugs/n-center-dies-before-its-word.md), [a cut into exact halves](bugs/n-neither-half-is-cut-off.md) and [a bare undoing](bugs/n-recalled-undoing-is-bare.md). The first two hid an outage.
Another 4,000 found [an order that the timelines showed](bugs/n-past-shows-the-order.md), [a center that has missed a cut's start](bugs/n-center-missed-the-cuts-start.md), and two mistakes in the fix of the latter.

**The last sweep was stopped after about 870 runs, of which 2 failed.** Both are of the plain search, hide an outage, and fail on the build before all these fixes too. [They had one cause](bugs/n-retirement-stands-for-want-of-a-word.md).

| Seed | By its log |
|---|---|
| 1000466 | A center that is cut off alone loses power, and then retires a gateway that runs beyond the cut. Its power is about to fail again |
| 1010090 | A center that is cut off alone retires a gateway that has just started beyond the cut. That side loses power 20 s later |

`TestNorInOneCutWithManyBlackouts` was added then. It draws only steps about one gateway within one cut. Before that fix, 1 of its first 400 runs hid an outage, and after it none.

**After the fix, 1 of 2,736 fresh runs failed:** 912 of each of the three searches (seeds 2000000 to 2000671, and 3000000 to 3000239). The two excuses covered 45 hidden outages and 19 listings.
Plain seed 3000130 lists a gateway with `order_unknown` whose retirement should stand, and did so before the fix. [Its center had missed the cut's start](bugs/n-old-power-cut-doubts-a-retirement.md). The model was not widened for it.

**The excuse for a hidden outage with no shared clock is gone,** since [such a gateway is now listed](bugs/n-blackout-just-after-a-heal.md). The excuse for a listing now treats the end of a run like an undoing.
Each sweep below was on a later build than the one before, half plain and half with slow disks. Every failure listed a retired gateway with `order_unknown`, and none hid an outage.

| Seeds from | Runs | Failed |
|---|---|---|
| 1000 | 500 | 2 |
| 7100000 | 2,000 | 0 |
| 7200000 | 300 | 1 |
| 7300000 and 7400000 | 1,900 | 3 |
| 7600000, on the last build | 2,000 | 2, [still open](bugs/n-witness-from-a-forgotten-timeline.md) |

The second row was luck: that build had the faults that the later rows found. On the last build, 600 runs within one cut all passed, and no sweep excused a hidden outage.
With the second disk's confirmation undone, 20 plain runs of 20 fail. Without the mark of an id that only an inventory named, 13 do.

The search between two fleets [found a leak](bugs/n-record-saved-before-its-lineage.md) in 5 of its first 40 runs. After the fix, 200 fresh runs of it passed, as did 200 of the revocations (seeds 40000 to 40199).

## Leaves, storms and hasty clients

`TestNorWithLeavesStormsAndHastyClients` adds two hosts and eight leaves, storms whose victim is retired as soon as it is listed, a step within 10 s of a heal, undoings of what has not arrived, and clients that hang up. It has no excuse of its own.

| What it found | In runs |
|---|---|
| [A consumer's rule that hid a leaf's outage](two-feeds.md) | 1 of 24 |
| [A leaf that lost power with its host](bugs/s-leaf-loses-power-with-its-host.md) | 1 of 200 |
| [A witness that died at its alarm](bugs/s-witness-dies-at-its-alarm.md) | 1 of 200 |
| [A retired leaf that marked the list](bugs/s-withdrawn-leaf-marks-the-list.md) | 10 of 300 |
| [A witness that dies as a cut begins](bugs/n-witness-dies-as-a-cut-begins.md), which is open | 2 of 200 |

The storm's step was then narrowed. Inside a cut it retires no sooner than 6 s after the death, since the manual promises no order under 5 s. Where the center reaches three fifths of the fleet or less, it waits a minute, which keeps clear of that open bug.

After those fixes, 600 fresh runs of it passed (seeds from 3000), as did 360 of each of the four older searches (from 12000000).

| Fix that was undone | Runs that failed |
|---|---|
| A client's cancel leaves the watch's searches alone | 6 of 12 |
| An undoing is written though its retirement has not arrived | 2 of 12 |
| A host takes a lease for a run at this moment, and saves no sighting of a leaf | 0 of 24 |
| A host holds a run against a retirement only while the lease lasts, and saves nothing of it | 0 of 45 |

So it is weak on what hosts know of leaves' runs, probably since each of its sides has a center, whose list says the same. The tests in lab/run/sim have those cases.

## What is left

- **Each row of `--gateways` still has a keeper and a record of its own.** [Its page](bugs/r145-each-api-of-a-site-keeps-a-record.md) says what stands in the way.
- **[A witness that dies with its gateway as a cut begins](bugs/n-witness-dies-as-a-cut-begins.md)** can still undo a retirement, unless a gateway beside it answers.
- **A listing can lack `order_unknown`** at a center that has restarted since an undoing by a wrong clock, if the whole fleet has lost power too.
- **A witness that was off during the second of two retirements** has not spent its sighting. By reading, it can still end the first, if the merge keeps that one. The entry would need both moments.
- **[Old disks on an island](bugs/n-old-disks-on-an-island.md)** can still bring expired ids back.
- **The doubt after two blackouts is wider than it need be.** It goes by the last save of the one gateway that began the timeline. A witness that saw that gateway later knows better.
- **The simulated driver** has no pause, last gasp or late mount, and no search plays a roll call or a change of authority. Real agents test those.
- **All other simulated tests use `sim/disk.go`.** It shares the recorder's growing pause, but has none of its early saves, and its own stand-in for the keyring's file. Giving them keepers would change every seeded run.
