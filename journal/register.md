# Retirements in a register, and a history beside the checkpoint

## The problem

In 0.5.0 each watcher kept its own retirements, and inferred their order from snapshots and wall clocks. Bug after bug had added a rule: ranks, presumed ends, stays, kinship, a second copy, a second name.
Three faults were still open, and no further rule could reach them, since the knowledge was not on the machine:

- Two control centers never agreed unless the operator told both.
- A retired gateway that ran while no watch did stayed retired.
- A backup that was restored to a stopped agent took every later retirement back.

The record also guessed which of its gateways were a bench's, by a key and the overlap of two rosters. And it kept only states, so nothing could be replayed.

## The register

Each id has a version, odd while it is retired. A decision adds one, and copies merge by the maximum. This is known as a causal-length set.

| Option | Verdict |
|---|---|
| A file for each decision, united at a restore | It mends restores, but not two centers, nor the unseen return. By argument |
| Counters in the roster | Rosters expire, and were dropped on guesses. By argument |
| A unique tag for each retirement, which an undoing names | Entries grow, and of two decisions that cross, the retirement always wins. That is the unsafe side, as it hides a gateway. By argument |
| A counter for each id | Chosen |

**Junk** would outrank the truth for good, so each entry has a hash in memory. One that fails it is never read out, sent or saved, and the audit drops it. The copy is then lighter, and fetches it again. The disk's copy is merged back too.

**Tombstones are never collected.** That would need to know that no backup has the retirement. The cap is 131,072 ids, and writers stop at three quarters, so that two sides of a cut still fit.

### Spreading

The roster pulls whenever two digests differ, and during a change nearly all do. Here the digest comes with the sum of all versions, which only grows. Only the lighter copy fetches, and only if it is still lighter 2 s later.
If each has something of its own, the lighter becomes the heavier by fetching, and then the other does. A fetch describes pieces that double in size, so it finds a lone difference in a few rounds, with no state at the source.

Simulated on field links, among 1,000, in three seeds:

| | Until all have it | Sent by each, with its usual traffic |
|---|---|---|
| One retirement | 1.2, 1.2 and 2.9 s | 0.9 to 1.1 kB |
| A feeder of 35 | 1.3, 1.5 and 2.9 s | 1.6 to 2.0 kB |
| 6,400 at once | 6.5, 6.8 and 7.2 s | 37 kB |
| Five writers a second for 20 s | 3.6 to 4.4 s after the last | 1.7 datagrams a change |
| 500 on one disk, after a black start | 3.7, 4.8 and 6.8 s | 23 kB |
| 3,000, to a gateway on 64 kbit/s with 5% loss | 14, 18 and 19 s | |
| At rest | | 0.9 to 1.4 more bytes a second |

An empty register sends nothing and draws no random number, so the scoreboard was identical to that of 0.5.0. Nothing here grows with the fleet but the hops, and it was not run at 60,000.
A digest in every Sync would have cost about 13 bytes a second, on 95. So one Sync in eight has it, and all do on an edge that is new or in trouble, or for 10 s after a change.

The scoreboard was also played with 3,000 entries on every disk, against an empty register: one seed, 300 gateways. No storm denied falsely. Give-ups went from 20, 52, 7, 472, 77 and 3,586 to 19, 60, 11, 510, 78 and 3,672, and traffic rose by up to 9%.
One search was not idle three minutes after junk. A copy that refilled itself told each page as news, which the fleet had long had. Now only the digest is told, and only at the end unless the entries are new to the fleet. That took 6,400 at once from 37 kB to 25 kB, in 6.7 and 6.8 s.
It did not make that search pass: 3,000 entries with different dates are a hundred round trips, which take two to four minutes on slow and lossy links. Of 60 garbage runs with such a register, 2 were still fetching when they should have been idle.

### Among gateways of 0.5.0

They pass nothing on. So a gateway with such a neighbor also tells the last eight upgraded ones that it has heard. Lookups and watches make that a random graph.
In an idle fleet it hears no stranger, so it then tries its neighbors' neighbors too. This is how many had one change after 10 s and after 60 s, among 500, in two seeds:

| Upgraded | Load | The last eight alone | With neighbors' neighbors |
|---|---|---|---|
| 249 and 241 | None, or the usual | All | Not run |
| 56 and 46 | Usual | All | All |
| 56 and 46 | None | 2, 2; 38, 38 | 2, 53; 41, 46 |
| 11 and 11 | Usual | 8, 10; 1, 1 | 8, 10; 8, 11 |
| 11 and 11 | None | Not kept; 1, 1 | 1, 1; 4, 6 |

That costs up to two small datagrams every 8 s, while the register is not empty and a neighbor is old. Control centers watch each other, so they need neither: two among 96 real agents of 0.5.0 agreed within 0.4 s.

### Sightings

A first version undid a retirement at every `up` of a watch. A review pointed out that a watch also tells a new client what it had cached, which would undo the retirement of a gateway whose death it had yet to notice.
Now the ledger does it, at a return or at a process's first word of the gateway. The core does it for a neighbor's Sync and for a search, [if they are later than the retirement](returns.md).

### A copy that is behind

A restored center that retires a gateway writes version 1, and the fleet may be at 2. The decision would be confirmed, and then vanish.
The first cure was to refuse until the copy had caught up. But a gateway that is alone never joins, so it could never retire anything, which 0.5.0 can. Now such a decision adds a thousand more, and stands.
A center that had caught up, and is then cut off, does not do that. It sees the far side as dark, so its word should not outrank a return there.

## The files

The plan was one new file for everything. A rollback would then have found a stale picture, with retirements that had long been undone, and the next upgrade would have had to tell 0.5.0's decisions from a restored backup's.
That took a mark, a base version and a handover file on paper, and still had a hole.

Instead `outage` stays the checkpoint, and **a version is stored where 0.5.0 keeps its rank**. That release gives a decision its Unix time, or else the next rank in the file. New decisions count from `0xf0000000`, the year 2097.
So after a rollback its clock never wins, and it counts on like a register. There is no import step: every file of either release is merged by the maximum, any number of times.
Old ranks are versions below that floor. Clocks thus still order what two centers decided under 0.5.0, where nothing else can.

An agent of 0.5.0 that stopped watching long ago may hold a retirement that a return never undid, and its upgrade would spread that. So those carry the run that they came after, and a center that has seen another run since undoes them.

The history is a file of its own, with numbered lines. A cursor is the number and a tag that is drawn at each opening, so a number that is used again after a restore is refused.
Nothing makes the two files change together. At each opening the history enters a gap, and restates each gateway that it has otherwise than the picture. That one rule covers crashes, restores, rollbacks, trimming, a full disk and a new inventory.
It first restated at once, and so called a dead gateway up after an old checkpoint was restored. It now waits until a watch vouches.

| On cores that were shared with other work | |
|---|---|
| Storing and replaying 12,000 returns and 12,000 deaths | 0.55 s |
| Opening a full history, at a start or a trimming, beside the running gateway | 1.1 and 2.1 s |
| Peak of a real agent that finds 60,000 dark and retires them all, with names of 40 bytes; of 220 | 54 and 59 MiB, against 41 and 53 in 0.5.0 |
| That retirement, until it is confirmed | 1.6 and 3.7 s, against 0.1 and 0.2 |
| A gateway that only holds those 60,000 | 23 MiB |

## How we know

`runtime/store/decisions_test.go` plays two centers through crashes, cuts, wrong clocks, rollbacks and restores of any kind. Its judge knows no versions, only which decisions each maker knew of.
`make rollback` puts the real record of 0.5.0 in the place of its stand-in. That failed 5 of the first 6,000 seeds: after a restore, a gateway was seen in a run that the checkpoint already had, and stayed retired. With that mended, 8,000 fresh seeds passed.

| Taken out | Of 100 seeds, these fail |
|---|---|
| Reading the register's files | 12 |
| Storing an undoing in the checkpoint | 4 |
| Undoing at a sighting | 25 |
| Restating in the history | 100 |
| The floor | 0. The judge allows either of two decisions that cross, so that has a test of its own |

The ledger's older play found a wrong guess at once: a gateway that only the register knew was dated by its retirement, which is by another machine's clock.

The code did not shrink. The ledger and the store lost their ranks, stays and guesses, and gained the history and the inventory: 4,183 lines became 4,834, beside 832 for the register.

## Left open

- Of two decisions that cross, one must yield. [The manual](../docs/record.md#retirements) states that.
- A second register needs a topic, a rule of admission that is the same everywhere, a file name, and a line at each place where `gateway` calls the first.
