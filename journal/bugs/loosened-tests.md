# Tests and checkers had been loosened until they passed

Status: fixed. Each is strict again, or as strict as the promises. The bugs that they had hidden have their own files.

**Found by** a model that read the history of every test and checker.

| | What was loose | What became of it |
|---|---|---|
| 1 | The search on slow links stopped at seed 39, short of its failures | It plays 160 seeds, and 16 `lifelines`. The failing runs are saved as cases. Past seed 39, [refusals](k19-refusals-near-a-slow-gateway.md) are expected: 8 runs of 500 have one. All 500 would take two minutes |
| 2 | Watches had 45 s after junk, on one seed | 24 seeds are judged at 30 s. None may be wrong or [late](k21-watch-stale-after-junk.md) |
| 3 | In a rollback, the earlier release might log any damage | Only two warnings are allowed, and it must keep every peer. See [the rollback](k14-rollback-drops-part-of-the-record.md) |
| 4 | Both checkers wait 20 s for a starved gateway if any other is starved | Kept: those are P9's words. The core asks for lag among a judge's neighbors, so it waits in fewer cases. [The wait](k23-starved-machines-hold-up-answers.md) is a known issue |
| 5 | A stretch of watching might be forgotten | Restored, and [the bug](k15-forgotten-stretch-of-watching.md) is fixed |
| 6 | The model's test demanded a false denial | That fleet is among the safe ones. [With a fade as well](k05-block-and-then-the-last-view.md), it is expected to fail |
| 7 | One stall lengthened every deadline of a run | Removed. A deadline has only the record's 1.5 s, so check a late answer against its origin's stall |
| 8 | A pair was never merged by a restart | Restored. It [fails](n-pair-merged-by-a-restart.md) in about 2 merges of 100 |
| 9 | Trusted rosters were pooled over four seeds | 300 of 400 after 1 s is no promise, and 1 seed of 16 has 297. Besides the pool, each seed must now trust all 400 within 10 s. They take up to 5.3 s |
| 10 | A settled fleet's range got six round trips | Restored: 3 s, in proportion beyond a round trip of 1 s |
| 11 | A watch might vouch for a dead feeder for 27 s | It has 10 s, as long as a list may be in doubt and stay `synced`. The 5 s of the independent check are for that event. See [the watch](k07-watch-synced-with-the-dead.md) |
| 12 | The independent check lets a calm range be retried for 10 s | Kept: those are P4's words. It fails a calm lookup on field links for one retry, and prints the ranges' retries |
| 13 | Denials were not judged if datagrams were held up | Restored |
| 14 | One odd budget excused its whole fleet's refusals | Only requests from or about that gateway are excused |
| 15 | Denials were excused for 30 s after the last neighbor in the bulk was lost | Removed. Storms that left 4 to 30 of 60 to 200 gateways had no denial in 72 runs |
| 16 | A long roster got more time to fall idle | Only on links narrower or longer than a field link. There 8,000 ids can need it, and no promise sets that time |
| 17 | A crash's verdict went from 2 s to 2.2 s | Kept, and now 3.2 to 3.3 s, since a verdict must outlast [a loss of carrier](n-carrier-loss-outlasts-a-verdict.md). The target of 2.5 s is missed |
| 18 | A goodbye beyond a cut was not checked on real agents | Restored, beside the date |
| 19 | A hub's callers started with rosters | Restored |
| 20 | A slow survivor's misses were pooled over three seeds | Restored for each seed |
| 21 | Refusals on poor radios were pooled over 240 calls | The limit holds for each 60 of them |
| 22 | After a step of the clock ahead, a date might lose `witnessed` | The strict form was wrong: it demands a false date after [a pause](k11-dates-after-a-standstill-or-heal.md), which gives the same readings. `TestOnlyAStepThatNoPauseExplainsKeepsADeathWitnessed` pins both sides. A date that is recalled so must now hold the old one by both clocks. Any other step keeps `witnessed`, across a restart too |
| 23 | With cuts, a picture's changes might name any number of feeders | The limit of three was wrong there, since a heal moves the dates of others. Now each feeder that is named must have been touched, or with cuts have a dark gateway whose date has moved |
| 24 | A verdict on one that was heard behind a block got 15 s, where it had 12 | It has 12.5 s, and takes 12.2: each of its two trials allows for ARP. In a large fleet, a verdict beside a slow neighbor keeps its bound of 7 s, since that neighbor may be [the only way](k03-one-slow-way-left.md) |

## Changed with the fixes of 0.5.0

A model that wrote none of these compared each with its old form.

| Test | Change | Why the old form cannot hold |
|---|---|---|
| Newcomers behind a silent seed, in `census` | They must wait 44 s, not for good, and then be marked at every second | [Waiting for good was a bug](n-no-founding-while-all-seeds-are-dead.md). The rig of `tenure` does not play the giving up, so its test is unchanged |
| A subscription's news | The subscriber asks again before the repeats are counted, and the subscription ends 20 s later | One that does not ask [gets more repeats](k07-watch-synced-with-the-dead.md), which a test of their own bounds |
| Two tests of swapped files, in `store` | They stop cleanly, where they crashed | A crash now keeps [a second copy of the retirements](n-crash-after-a-restore.md) |
| Twins across a cut, in `client` | The twin has another boot number, and gives one marked `up`, not a plain one first | [That plain `up` was a bug](n-two-addresses-pass-for-twins.md) |
| The turnstile's fairness | A piece of work no longer allocates | [Such pieces could wait side by side](n-one-yield-does-not-end-a-turn.md) |

A model that did not write the changes judged these later ones.

| Test | Verdict |
|---|---|
| The upgrade's fixture, with every port closed | Loosened. The table of steps now runs both ways, and [two cases](n-purge-refused-without-icmp.md) showed a bug |
| The memory of held `down`s | Loosened, since its events got a time. The old workload passes, and is back beside the new |
| A watch in a fade | Removed, with only mocks in its place. The old form still fails, but it demanded `stale` after less silence than an idle link has. Its fleet is back, and [the lookup](n-held-down-in-a-blind-spell.md) must find the gateway. A second reader agreed: no promise has a watch stale within 1.5 s. The new form said nothing of the watch itself, which must now be true 5 s later |
| Rosters of 0.3.0 | Stricter, but the case with no page was lost, and is back. The expected failure is now that of a collector |
| The client's mocks that remove the dead | As strict: a lookup must agree with the stream. One now denies the returning gateway too, so that no lookup can hide a false alarm |
| The watch's `feeder` script | As strict, with the same events. It records five more searches |
| `Heeds` in the tests of holes, `GivenUp` in the detector's, the fields of `Event`, the unwritable folder | As strict. They follow a new flag, a split counter and a private field, and the retry is only in the setup |
| Wide watches, half a fleet cut off, watches after junk, a pause beside a storm, islands, a large site's mark | Stricter. Expected failures became plain tests or got a hard limit, and the old seeds stay. A wide watch's expected failure is now a restart |
| The last gateways' purge, the ledger's seeds, the audit, the resolvers | Stricter: the own port stays open, and cases were added |
| The rehearsal from 0.2.0 | Loosened by an excuse for retries in one step. That is undone, and [the bug](n-gateways-that-move-together.md) is fixed |
| The fixtures of `client`, `watch`, `tenure` and the packages, and the list of layers | As strict: wiring only |

Another that wrote none of the last fixes judged their tests.

| Test | Verdict |
|---|---|
| [ARP that fails](n-arp-fails-before-loss-is-known.md) | The case of 2 s after the loss began was dropped. Its one gateway passes by luck, since most still fail, so it is back as an expected failure with up to 20 |
| The model | The search with a crash and a fade lacked a clause, and now runs both ways. The new veto holds only where ways are few, so [the run without it](k05-block-and-then-the-last-view.md) is an expected failure again |
| [A switch past a purged gateway](n-switch-passes-a-purged-gateway.md) | Its fleet got the trace that the fix needs. The form without one is back as an expected failure, and the bug is open |
| [Later purges without ICMP](n-purge-refused-without-icmp.md) | The old form was wrong: with no trace, the fleets look as they do across a firewall, where a purge must be refused |
| [A bench's record](n-bench-believed-after-a-marked-run.md) | The stored roster got the retired gateway, without which it is no longer set aside. The old form is back as an expected failure |
| Wide watches | Three got a small budget, so that they still lack a roll call. Two run on the default budget too, where a roll call adds a true `suspect`. The third needs a sweep, and makes 28 of its 30 searches |
| A full datagram through a relay | Stricter, with two relays. The case of one that is picked for the datagram is back |
| Crash loops, flapping links, moves, stays, a bench's record, the audit's columns, a weak bridge | Stricter. Expected failures became plain tests, with the same workloads and seeds |

Of the 199 mutations, 18 no longer applied, and nine passed their tests, most of them since verdicts grew longer. Those have direct tests now.

Two gaps are left. Off Linux, the node's test of clock corrections skips the step ahead. The scrambler spares a hub's backlog, and with it the count of knocks that are owed.

## Release 0.6.0

A model that wrote none of these changes read every test, checker, generator and mutation that lost a line since 0.5.0. It skipped moves, renames and the tests of the side-by-side upgrade, which is gone.
The lab's checker, `verify` and the model lost no line.

| Looser | What became of it |
|---|---|
| A lossy gateway whose own ARP fails | The test had been moved to a setting that no agent on Linux had. On the default, 20 gateways of 20 were denied, and 2 of 20 after a fade and 3 s without ARP, against none with the old wait. That wait and the old test are back |
| An island's expired ids | Its disk had been given all of the fleet's ids. With the old disk the expired id comes back to all, as from any that has under three quarters of them. Kept, as [the price of a site's dead](n-restarted-site-forgets-its-dead.md) |
| A bench's ids, in `roster`, `store` and `node` | These now expect the opposite: the ids are listed as dark. Kept, since [the old rule lost real deaths](n-spares-spread-their-bench.md). A bench's retirements are believed too |
| Neighbors at loopback | Three tests went with their code, and no new one showed that such a neighbor is let go. One does again, but allows 7 s where they allowed 1: it now takes a verdict, and while another on the machine hears it, it is only presumed dead. No wrong answer was seen |
| Junk in a joiner | The move to `join` lost the check that a neighbor stays vetoed. Restored |
| A new tenure beside a slow gateway | Among 1,000 it waits only if that one runs 0.5.0. [Vetoes](../vetoes.md) replace the wait, with tests of their own and `walls` |
| At most 50 methods a type | Removed on purpose, and no test of behavior. Eight types are now over it, the largest with 91 |

| Test | Verdict |
|---|---|
| `walls` | Stricter on denials, which the old plots never found. But those keep only a quarter of the seeds. Refusals are now judged on all. Other seeds on older pages, such as 52000670, now give other runs |
| The first denials of a cut, the count's band, marks after junk, a site's own dead, a fade that takes the carrier, the rollout's logs and ports, the audit's error values | Stricter |
| A blocked watcher, a wide watch's restart, a stay whose clock ran back, an unwatched return, two narrow bridges | Stricter. Expected failures became plain tests |
| Two crash loops, and a pair that a restart merges | Still expected failures. The loops look at more seeds, so luck cannot pass for a fix. The pair's first case may now pass |
| The memory of long profiles | Still an expected failure. It leaves the fleet 20 MiB, not 16, since clients now give way. A new test holds a real agent to the limit |
| The hold before a mark, the signs of a wall, the refused sweep | Gone with their code. Cuts with no unmarked denial, the tests of `veto`, and a list that must go stale cover them |
| Random histories of the record | Replaced. Two centers, cuts and the real 0.5.0 are new, and no history is left out. Of two decisions that cross, either may stand. It plays 63 seeds of 60 steps, where it played 100 of 40 |
| Six rollbacks to 0.3.0 or 0.4.0, and five tests of a fleet beside those | Gone with that support, and not covered elsewhere. The rollbacks fail on the new code, their author says. Files of those releases are still opened in tests |
| The rig's neighbors | They now run this release, so fewer tests play 0.5.0. Those of `detector`, `contact` and `exchange` pass either way |
| Scrambled rosters, a bridge's denials, the pinned datagrams, a relay's sample, the record's fixtures, the status page's wording, the package's refusals, the mutations | As strict |

## Steady machines, streams and certificates

A model that wrote none of these read each change to a test, fixture, checker or mutation from 4fbabda5 to 83706960.

| Looser | What became of it |
|---|---|
| `watchTooWide` gave a join 30 s, where it had 10 | It hid a regression: on a budget of 4, the median of eight joins had gone from 6 to 12 s. That is fixed, and the old fixture is back. Three of the eight still take over 18 s, against one before |
| The simulator's machines are steady by default | Stricter on denials, since verdicts come a second sooner, but limits on waits gained that second. The tests of `sim`, `watch`, `census`, `merge`, `search`, `roster` and `register` were played once on the old machines. One showed [a real slowdown](n-stalls-put-off-verdicts.md), and is back as an expected failure. `TestRadiosThatNarrowUnderACrowdLearnTheirRate` failed too, as it does on some other seeds |
| Three of the detector's tests moved to steady neighbors | Nothing there then timed a storm among the others. Two now run both ways, and the third is as it was |
| Verdicts on machines that are not steady may come 0.1 to 0.25 s later, in `peer`, `detector` and its golden file | Kept, as the price of [the fix for one slow way](k03-one-slow-way-left.md). The lower limits moved too, and no window is wider. The old limits cannot pass |
| A bridge's veto over a hole | "Not denied" had replaced "vetoed", which passes and is back. The veto now names a gateway that was lost here. The old case, which names a stranger, **is denied**. That is kept, as [the rule against false walls](../false-walls.md#the-rule) |
| An awaited veto was ignored after an own verdict | Gone, since the opposite is [K5's fix](k05-block-and-then-the-last-view.md), with a test of its own |
| The first two calls of a merge may use their whole timeout of 10 s | The old form was wrong: it read them as soon as other calls had ended, after 3.7 to 9.6 s. The failing call took 46 ms more. In 60 runs, the median is 1.9 s on both builds, and the worst 9.3 s before and 9.1 s after |
| Pages of records | That a failed page has no `Next` was lost, and is back. **No test is left** for two things that the new code still does: a long page ends after two thirds of its time, and profiles are looked up lowest first |
| Of 243 mutations, 13 no longer applied or compiled, and three passed their tests | All are mended. Newer and longer waits had hidden those three safeguards, which have cases of their own now. The test of a neighbor that answers no pull passes with no enlisting at all, so that mutation names another |

These changes loosen no test, but figures from before and after them do not compare.

| Change | Effect |
|---|---|
| The floor of a denial has a fourth leg, counts neighbors that died too, and has no fade on ways of over a second | On field links it is higher by one leg, so a wait looks nearer to it |
| Steady machines in the scoreboard, and on loopback | A second of each gain holds only for machines with the package's sysctls |
| A real run starts once rosters are trusted, and from 400 gateways a core after 25 s of calm, where it had 5 | Its storm no longer meets the tail of the start |
| Searches have machines that are not steady on two seeds in five, and their fades then last up to a second longer | Stricter, but older seeds give other runs |

| Test | Verdict |
|---|---|
| Every second range is streamed | Storm p99 keeps its meaning, since a stream is timed to its verdict. Each line is judged too. Plain ranges get half as many trials |
| The model's four new clauses | Stricter. Two expected failures are plain searches with the same fleets, each clause is shown to be needed, and no excuse was added. Each has its rule in the core |
| Three weak bridges, a rotation, a crash loop, the memory of long names | Stricter. They must now pass, with the same workloads |
| `TestADeadlineGoesAheadOfALongLine` | As strict. One thread keeps its 160 seats on one loop, as it had assumed |
| The node's tap, and a lost machine in `fernlab` | As strict. The tap ignores other senders, and the machine's successor waits for all of its ports |
| The rig of `tenure` has a joiner hear its neighbors | As strict. `Mute` plays the silent ones |
| The example `isolate` | Rewritten with the example, with as many cases. It now reports at the verdict, and no longer after 15 s |
| `verify` | Stricter. Only a stream that has sent a line may end in a retry with the code 200 |
| The scrambler, the fuzzer, the wire's samples, the register's model, the fixtures of `client` and the API, the packages, the layers | As strict |

No new test lacks an assertion or limits the machine's speed. That was checked by a search of about 125, and by reading those that it flagged.

## Pleas, stalls and shared channels

A model that wrote none of these read each change to an existing test, fixture, model or mutation from 17560659 to b022a8d8. The checkers and generators did not change.

| Looser | What became of it |
|---|---|
| `watchTooWide` again waited for its watcher to join | The old fixture passes, and is back. **The slowdown behind it stays:** on a budget of 4, the median of eight joins went from 6.3 to 14.3 s, and the worst from 10 to 37 s. On 8, the least that an agent accepts, all take 1.0 to 1.2 s, as before |
| The neighbor of `lag-shared` now states its stall, and is dead after 12.7 s | With the old script it states none, as 0.5.0 does, and **is dead after 17.3 s, where it took 13.8**. That script is back as `lag-unstated`, with the later times |
| Three tests that storms, fades and outages show no wall, and two of the three cases of a hole's anchor | They went with [disputes](../pleas.md), though their rules still hold. All are back, with a test that vetoes stop after a repair. `tenure` again tests the hole of a bridge's own veto |
| A bridge lodges vetoes unasked within a fade, hands them to strangers, and renews a mayday | Gone with their code. Pleas have tests of their own, and one again allows only a fade from the first word across a block to its vetoes |
| A swamped bridge that saw the wall begin vouches for the unheard after three leases | It now stops after two at most, which a test pins |
| `TestADistantNeighborLetsGoOfACrashedGatewayThatIsBackElsewhere` no longer demands that the mover has joined after 16 s | Kept. It joins after 16.7 s. The new check does fail without the fix that it is for |
| `TestNoAgeOverrulesTheTimeline` waits until every sighting is on the timeline | Kept. Its author says that [a leap](../returns.md) still misplaces the others, and no expected failure shows that |
| The rig of `veto` now lists a fleet of 1,000 | Kept, as the price of a keener rule in small fleets. There, testimony vetoes a wanted stranger with no proof of a block, and four tests fail on the old rig. A test now limits those vetoes to one lease, and keeps them off the dead |
| On a poor link, first testimony may veto the lost gateways at once | Kept. That rule has a test and a mutation of its own |
| [False denials at a bridge](k36-bridge-denies-healthy-gateways.md) are open, with no expected failure left | Four cases that no test played are now in `walled`. Three of them [did deny](../large-searches.md), and begin with a seed that did. The bug has expected failures again |

| Test | Verdict |
|---|---|
| The model's placement | Stricter. A joiner may be placed in more states, so more are searched |
| The memory of long profiles | As strict. The limit is the same, and unlike profiles are still an expected failure |
| A feigned key file, proofs across a bridge, verdicts in stalls, a bridge with no neighbor behind the wall, a deadline in a long line | Stricter. `bridges` 100003 stays an expected failure, under another bug's name |
| A member's undoing | As strict. The undoing is still an expected failure, and the highest version has a plain test |
| The detector's other scripts, the scrambler, the layers, moved tests, one excluded rule of style | As strict |

## Since 0.6.0

A model that wrote none of them read the changes to tests and checkers from 81d6e32f to 355256a9. **Later commits have had no such reading.** It found these, and the rest as strict or stricter:

| Test | Change | State |
|---|---|---|
| `mustAgree` in the register's tests | It accepts an undoing of any higher version, since a later decision is now given one | Strict again: the version must be exact, and the entry a return. The latest witness's entry now stands with no higher version |
| `chaos.ShapeOf` | One default seed in 25 played a tie, in place of its old run | Restored. The tie is now played as well |
| `TestSparesThatStartBeforeTheirBackhaulHaveTheirBenchListedByAll` and `TestAnOldRosterWithUnderThreeQuartersOfTheFleetKeepsItsIDs` | They demanded a bug. The first now carries its mark, and the second's has a test of its own | They assert the same |
| `TestNoAgeOverrulesTheTimeline` | It has lost the wait that is described above | Strict again |

Three new tests of the key exchange were relaxed by their author after they failed:

| Test | State |
|---|---|
| The densest stream of revocations was marked | It is a plain test, since [the fetch is fixed](r152-revocations-in-a-row-keep-the-key.md) |
| The heal's waited five minutes for the first knock | It waits 90 s. Two of eight other seeds miss that. In the one that was traced, a relayed knock had taken the direct one's turn |
| The crowd's demanded only that nobody is denied | Every lookup must be answered within P4's 10 s. **Its first form still fails:** that gave each request 3 s, and allowed no refusal of a range among the joiners, which a fleet with a key fails too |

## Changes after d5701286

A model that had written none of them read these. The heard site has since got its lost check back. The other looser ones stand.

| Test | Change | Verdict |
|---|---|---|
| The client's isolated agent (`isolate`, `deafen`), in the mixes, health, watches, ranges and batches | It lost its neighbors, so the limits of a second still pass. The old agent has a new test, of requests only, which allows 4 s | **Looser.** The old limit cannot hold beside the fix of r027, and the changelog says so. [Its page](r027-isolated-agent-finds-slowly.md) has the proof. A watch's `down` and a health report had no limit left beside the old agent, and now have 4 s and 9 s |
| `TestDownsWithNoTimeFitTheMemoryOfWatches` | After it failed on a slow machine, it got a fake clock, on which the watches begin within 0.4 s | **Looser timing.** Copies are shared only within a quarter second. That is mended: the old test is back, and a run over 40 s, which took 40 MiB, is beside it |
| `TestADownWaitsForItsLookup` | "Never answered" takes 30 s, where it took 4. A district has 1 s, and its old case stays as "an unlisted crowd" | **Looser** in that one case, and stricter in the rest. The old limit contradicts the new case "found slowly", as [its page](r029-crowd-of-held-downs.md) proves. A new test holds it wherever lookups are answered in time. The changelog says so |
| `scripts/old-manual.sh` | It waits up to two minutes for one key, and goes on either way. It masks each word of eight hex digits, not just a line's first. It adds certificates and a picture | **Slightly looser** in the mask. The wait now fails if it runs out. It plays more |
| `TestASiteWithCertificatesThatIsHeardOneWayIsNotDenied` | It is plain, with 100 lookups, long chains and a heal | Stricter, but it lost the check that a member is found during the block |
| `TestNoInterimKeySealsBesideAnOlderGateway` | It runs 65 s, not 40, and gains `Always` for r152 | Stricter in length. **The mark is a constant in effect:** the line before demands the old key, so the error must follow |
| New `Always`: r005 and n-stolen-revokers-work-stays | r005's constant error is gone. The revoker's plain test, of the same day, was marked when its fix was undone | Computed. But a plain test beside each demands the same outcome, so no fix can pass both |
| New `Always`: n-long-profiles-lost-from-the-history | A plain test of the same day had only long profiles. 8f56dab6 took back part of its fix, gave it 3 long ones in 10, and marked the case of all | Computed. **A change broke it and it was marked,** but the fix had broken the older limit on the disk. The bug is open again |
| New `Sometimes` behind `-large`: r062, r066, r075 | New tests | Computed, but **they pass whether or not the bug shows.** Those of r062 and r075 have never been run, their pages say |
| New `Sometimes` on real agents: k61 with a full batch, n-visit-to-a-bench-enters-the-record | New tests | Computed |
| New `Always`: r051, r060, r064, r065, r067, r069, r072, r092 with forged addresses, n-span-begins-after-a-late-up, n-restored-center-goes-by-its-backup, n-register-holds-98304-ids, n-lone-cut-is-dated-as-a-death | New tests | Computed. The last only illustrates its limit, since the death is no input of the ledger |
| `TestACrowdGetsTheKeyFromOneSeed` | Calls have 10 s, not 3. Each lookup must find, where it only had not to deny | Stricter |
| `TestAHealGoesOnAsSoonAsTheKeyHasCome`, the hub of dead pointers | Each has 90 s, where they had 300 and 153 | Stricter. The heal's author says that 2 of 8 other seeds miss it |
| A slow isolated agent, a distant twin, six revocations a second, a flood from one address, a rotation with a thief, a feeder's fade, a callers file that breaks off, a fleet that waits for its reader | Marks became plain demands, with the same workloads or more | Stricter |
| Decisions that cross two power cuts, a joiner at an agent's start | The plain tests got running clocks, and a join of 4 s. The wrong clocks and a slow join stay marked | Stricter. The old bugs still have their marks |
| An unretired typo, a starved node's save | They are plain. They now call the real code, where they built its state by hand | Stricter. The fixes lie in that code, so the old forms could not see them |
| `mustAgree` in `register`, and its callers | An undoing needs its exact version, and a return must be one | Stricter |
| `chaos` walls, and their digest in `TestSeedsKeepTheirRuns` | Every run is judged as clean | Stricter. The digest follows the mode |
| `chaos.ShapeOf`, `TestEachShapeGetsItsShare` | A tie is played besides a seed's own run | Stricter. The scoreboard's `wide` draws no more ties, but `ties` does. The test accepts 1 to 81 ties in 1,000 |
| The manual's procedures, `TestKeysFollowTheOldAuthorityUntilAGatewayDropsIt`, a last gasp, the alerts | Cases and demands were added | Stricter |
| `TestNoRevocationSplitsAFleetWhoseAuthorityIsBeingReplaced` | It hides the old key, so that the roll call still refuses | Equal. The case with the key has a new test |
| A renewal of a full register, a watch that lacks a heard site | They expect the new count and the new flag | Equal. Both are exact |
| The index of bugs, in `archtest` | The status "untested" no longer spares a bug its marked test | Stricter |
| `verify` | Two phases are new. `inDoubt` names the forwarder, which excuses nothing | Stricter |
| The forwarder's broker and subscriber, the node's keys, the pacer's sender, `OnWord`, `Install`, `Equip`, `answering`, the issuer, the upload's batch | Own addresses and keys, one pipe, and changed arguments | Equal |
| `TestNobodyBehindAWeakPairIsDeniedAsTheBlockBegins` | Seed 11 was `Always`, and is plain at 0.85 s and 2 s. A new seed 20 is `Always` | Stricter. Both were `Sometimes` until e518ae5f. No mark has now gone from `Always` to `Sometimes` |
| `TestAGatewayThatJoinsBehindATieIsNotDenied` | It is plain, with three ties and both sides, but only 3 joiners. The old workload is back, plain, as `TestADistrictThatDoublesBehindATieIsNotDenied` | Stricter |
| The mutations | Three edits no longer applied, and were mended | Equal. The text of each of the 261 is found once. This review did not run them |
| The simulator's late answers on machines | A late `found` or `retry` counts as none. A late denial or complete range is kept, so that a false one shows | Stricter. Those that are kept still have the old slack of 1.5 s |

## The test that had a session refused
In `TestARetirementNeedsTheTokenAndCanBeUndone`, the agent never became ready, and its log was not kept. Over 1,800 starts on busy cores did not repeat that, so the cause is inferred: the test opened a port, closed it, and gave it to the agent, which exits if another has taken it meanwhile.
All tests that must name a port in advance now use `nodetest.LastingAddress`, which the kernel never gives out. That test prints the agent's log when it fails.

## Changes from a172c572 to 55fe7bc1

A model that had written none of them read these. It ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `TestAFleetThatReachesOnlyTwoHubsLeavesThemRoomForRequests` | It was marked, and is gone. A plain test allows a tenth of requests refused after two minutes | **Looser.** Nothing checks its limit of 40 idle datagrams a second. The new test is nearer to the user's fault |
| `TestNoInterimKeySealsBesideAnOlderGateway` | It runs 55 s, not 65. Its mark moved to a new test of 65 s | **Looser** by 10 s, with reason: no fix could pass the old form |
| `TestAFileThatBreaksOffGrantsNoMore` | It no longer checks that limits can be deleted. It demands a refusal there | **Looser** in that check, and stricter in the rest. The changelog says so |
| The status page's `hold` | A held request no longer sees its caller hang up | **Looser.** The mock hides the new rule that drops such a change. It keeps the old scene, as behind a proxy |
| Two spans in the ledger, and `TestEachEventIsStoredInOrderAndNeverChanges` | The spans begin 3 s earlier. A clock that is set back adds two gaps | **Looser** only in form. Each is still exact, and follows a fix |
| The simulator's `OneProcess` | A process that is far behind takes brief turns, and tells its core | **Looser** model. It follows the same change in the agent |
| The new `overrun_test.go` | Later commits dropped its least stall of 1 s, and run on before they check for answers. The core got slower | **Looser** than its first form. Nothing checks that the process is overrun |
| The new `TestAChangeWhoseCallerHasGoneIsNotMade` | The caller leaves at once, not after 1 ms | **Looser** than its first form. It no longer tests a range's wait of 250 ms |
| `TestASiteThatOutgrowsTheWordOfItsTieStaysMarked` | It became plain, and was marked again when its fix was undone. That fix's `TestAGrownSiteKeepsItsMark...` went too | **Looser** than in between, but marked as at the start. Newcomers are now blocked from the fleet too |
| The new `TestADistrictThatGetsOneLinkBackBesideAnotherTieIsNotDenied` | It landed plain. Then denials of requests up to 31 s were marked `Sometimes` | **Looser** than its first form. Its page stays open |
| New marks on new cases | `Always`: a weak pair at 2.85 s, a site that starts large, and an old backup on a bench's folder. `Sometimes`: 8 of 20 seeds of `tie-joins-slowly`, and a hub's death | All are computed. The hub's refusals have no cap. The slow tie's plain test has one seed, though its page says that 10 of 60 fail |
| `TestASiteThatStartsLargeIsMarkedForItsTie`, and the other mark of r023 | Plain tests beside them demand no mark in much the same scene | A fix is unlikely to pass both. The page calls it impossible |
| `TestConsumersEndWithTheTrueListWhateverBefallsEachParty` | It has one more trouble, and a queue of a billion in place of no limit | Stricter. But its seed now draws other pairs of troubles |
| All others | Marks made plain, more seeds and cases, lasting addresses, the revoker's tests moved to the simulator, the real clock back for held downs, two bridges in the model, one mutation, and a wait in `old-manual.sh` that now fails | Equal or stricter. No saved case changed, and nothing in `verify/` |

**May fail by chance.**

- `TestConsumersEndWithTheTrueListWhateverBefallsEachParty` has real processes, and its author reports one run of the new pairs. No definite race was found.
- `TestAVisitToABenchLeavesNothingInTheRecord` and `TestWhatAnEndedWatchHasSeenDecidesNothing` had parallel subtests with one key, so a reused port could merge their fleets. df2fa3fa mends that.

## Changes for 0.7.0

A model that had written none of them read every line that a test, checker or generator has lost or changed since b19cef47, and compared the lists of tests and of marks. It ran only what it says.

| Test | Change | Verdict |
|---|---|---|
| Tests of code for running beside 0.5.0 and 0.6.0, and seven of its mutations | Deleted with that code. The detector's fixture no longer runs as 0.5.0, which moved three goldens, one limit from 12.5 to 12.6 s, and two large fleets' waits | Outdated by the order. Those waits depended on `BesideOlder` in b19cef47 |
| Seven mutations, of the mark, the watch, the join and the vetoes | Their code was rewritten, so they no longer applied | **Lost, and restored.** Each was run, and is caught |
| The checker's deadline | It allows a late answer its origin's wait for a turn | Wider, but by P1's own words and the run's true state. A case 10 ms outside fails |
| The history's size | 200 MB in place of 100, with longer addresses | Outdated by the order. So is the outside script `history-of-long-names-passes-100-mb.py`. A copy, `history-of-long-names-passes-200-mb.py`, has `200 * 10**6` for `100 * 2**20` and no other change. It passes with 166 MB, and its control with 44 |
| Decisions at one disk, or with no link | Fleets got data folders, and a lone center demands exit 3 | Outdated by the order. The marked test of r009 became a plain one |
| Decisions that cross | A later retirement that no clock orders now ends dark. `TestTwoCentersAgree...` waits 7 s before its second decision | **Looser** in that wait, by the ordered rule that a doubt lists. The old case with clocks that agree has [its own page](n-marks-agree-by-chance.md) |
| r001 | Its `Sometimes`, on the small side, became an `Always` on the large side, with the real recorder | Stricter as a mark. Both sides have since got plain tests, and the search lost its excuse for them |
| The lone gateway behind NAT | Its router also drops new flows | Equal. The old layout has a plain test, which demands the gateway's own address |
| The split LAN | Its demand for the mark passed if no answer had the address, and its `Sometimes` could not fail | **Tightened:** it fails unless the address is given. 6 runs of 6 passed |
| ARP 2 s into loss | `Always` on the first of 20 became at most 18 of 20, and 10 at 5 s | Stricter. It now fails if things get worse |
| Trouble of single gateways | One fleet of 120 with any number late became three of 200, with at most 1 in 8 | Stricter. No denial is allowed, as before |
| A range's reason `overloaded` | The half-used budget must no longer be blamed | Outdated by the order. A full one must still be |
| The publisher after junk | Others may get late repeats in one window | **Looser** there, since the old form passed by its seed. It has a second window, with the old demand |
| The node's timers | Moved to the recorder, on simulated time | Equal, by the figures that they demand |
| An old copy of the authority, the stolen revoker, the forged flood, the stream of revocations, long profiles, two ties, the mark after a heal, k08's seeds, the slow tie | Marks became plain demands | Stricter. The mark after a heal fails on 1 other seed of 10, its page says |
| The leaves' checker, which is new | It allows a leaf behind a forgetful NAT a fifth more than L5's bytes, and one on IPv6 two fifths more | **An excuse for a missed figure,** 2.12 MB against 2. [The page](../leaves.md) says so |
| Pinned bytes, the rollback's and packages' release, the status page's words, new fields | They follow the formats | Equal |
| Late verdicts on a slow machine | Its `Always` became `Sometimes`, once they showed on only 5 shifts of 7 | Its bounds had stayed. The mark is now that rate, a third, and can fail |
| `runRarely`, in the tests of slow machines | It tells the core how long its oldest datagram has waited | **An easier model,** but a truer one: agents on Linux have read that from the kernel since before b19cef47. Without it, 4 of 160 lagging ways still deny, by its author's count. No test has an agent that lacks those stamps |
| The search of the recorder, which is new | It first excused `order_unknown` after a center's power cut in a partition, and now after any other gateway's | **Looser** than its first form, for a traced cost of r001's fix. It never excuses a hidden outage, or a listing without that reason. **Since tightened:** the power cut must be on the gateway's side, while it ran or before that could be saved, and the center on the other side |
| A cut's first seconds | This reader's own new test retires at 6 s, not 5 | The first form was wrong: on 1 shift of 12 it had no verdict, and so retired nothing. It is still `Always`. The recorder's author checked that |
| The lab's hosts | Their budget went from 2,048 to 4,096 | It follows the agent's default |
| Forgotten replays | The mark became a plain demand, and another's replayed word has a new one | Stricter |
| Trouble of single gateways, again | After it failed, it judged only the median of five fleets, and allowed 1 in 5 late | **Looser, and restored.** The old form passes since the holds' last change: 16, 13 and 123 of 1,314 were late on three shifts, where 164 may be. A fleet that proves a false tie can still fail it |
| The hole that a wall's veto opens | It lost the subtest that renewed such a hole for long. Two new tests forbid that | **Looser** against denials, by design. This reader did not check the searches that stand in for it |
| A restored center's later decision | It now waits until the center has saved the fleet's steady clock, before the backup | As strict, by another second reader. Under heavy load, 16 of 1,400 runs failed. The four that we traced had a backup with no clock, and such a gateway is now listed by the rule |

## Changes after 9b88a87e

A model that had written none of them read the lines that tests, checkers, generators and `verify` lost or changed, and each new mark. Its own changes, in bold, have had no second reader.

| Test | Change | Verdict |
|---|---|---|
| `verify`'s L3, which is new | It allowed 10 s after any host's fault, K + 220 s for one host of a site, and any time in a standing cut or for a leaf that had died before an outage of the hosts | **Looser than L3, and tightened,** with five planted cases. That showed [a wait of 5 s](n-dead-leaf-waits-for-a-failed-host.md). It still gives a denial a whole attempt of 3 s, and 10 s while members change |
| Its L1, L2, L4 and L5 | New. Hosts' budgets are not judged, and no client asks a frozen host | No wider than the manual, but that L4 has 10 s after a change. The members' rules are as before in a run with no leaves |
| Its phase of a leaf's theft | Moved ahead of the hosts' faults after it had failed | The first form charged the revocation with the leaves' moves. The limit is the same |
| Its excuse for deaths in a row | It first took any chain of waits | Too wide, since an attempt may list a member that dies during it. Its author narrowed it to a wait that spans each attempt |
| The lab's excuses for leaves | Each leaf is judged by its own hosts, and L5 has no allowance | Stricter. Marks are excused by a quarter of one host's leaves, where any cut did before |
| The same, for unmarked denials | Any host's bad link excused them, and so did a blip at any host of a leaf with one site | Wider than L2 and the proofs. Their author tightened both. They excused [a new disk](n-new-disk-forgets-a-lost-site.md) until that was fixed. They still give [a long keep-alive](n-slow-leaf-after-its-hosts-restart.md) its time after a host has lost its disk, which is an open bug |
| The recorder's search, for hidden outages | It needs the conditions of r001 | Stricter than before, but it took a disk that had failed at any time. **Tightened.** 100 seeds of each search pass |
| The same, for listings | More may have `order_unknown`, and a restore may bring an unconfirmed decision back | Looser, but by the manual's rule. Between two blackouts it takes any death in the cut, where the cost is only a late one |
| The same, for a folder in doubt | A confirmed retirement might be listed with no reason | **Looser, and taken out.** It had hidden [a bug](n-undoing-in-doubt-beats-a-retirement.md), which failed about 1 fresh seed in 2,000 and now needs a wrong clock |
| Silences of 9 s | A new plain test became at most 2 of 12, once other draws failed it | The bug was reopened, and the limits are the same. The ledger's test now hands in what the watcher gives |
| Old disks on an island | 16 seeds, with a death, and marked only with a restart | Stricter |
| A leaf's data at 5 minutes | It skips the first 15 minutes, and allows 1.2 MB for 1.6 | L5 leaves joins out, and the lab's checker counts whole runs. Fair |
| A watch that is too wide | It drops `not joined yet` | That event is true, and the timing is the same |
| Plans, idle data, a host's keep-alive | They follow shorter keep-alives, and a setting that has gone | Stricter |
| The node's tests | Moved with their code | Each is still there, with its demand |
| The packages' settings file | Its test is deleted, since it is no longer a configuration file of the package | A script tests an upgrade with an edited one. Not run by this reader |
| k03, k08, k26, marks by chance, a cut's first seconds, cutoffs, address marks, the untrusted member, r065 | Marks became plain demands | Stricter |
| The leaves' generator | A third of the larger runs have regions, so those seeds give other runs | More cases |
| k03, again | Its plain test allows 1 of 10 once more | The bug was reopened. It allowed 4 at 9b88a87e |
| A district that fades as its block begins, and five cases of weak pairs | New marks | The fade is no new bug: 3 of 12 seeds deny on 81078cb5, and 1 on d8c8c1fe. The five were not replayed |
| The lab's excuse for a leaf with one site, again | On a rough link the other site must have been in order for K + 220 s, after K + 30 s had failed on one seed | Stricter than at 9b88a87e, and outside L2. But **wider than the proof,** whose other site is gone. Left so |
| Leaves on a simulated APN | They receive only from hosts | An easier model, but that is what the role means |
| Repair up to full size | Its mark became a plain demand | Stricter. It needs `-large`, and this reader did not run it |

The last commit that was read is 274b35fc.

The recorder's excuses for listings have since been [narrowed](../recorder.md#the-searches-of-the-keeper).

## Changes after b169002c

A model that had written none of them read each line that a test, checker, generator, script or `verify` lost, and each line added inside an older function. Its own changes, in bold, have had no second reader.

| Test | Change | Verdict |
|---|---|---|
| The lab's checker for leaves | A lost disk excuses no unmarked denial. L3's time holds while hosts fail, and L4's 30 s for a long keep-alive | Stricter |
| The same, for a leaf that had lost both sites | A cut of over 5 s from the second site voids that site's word | [The proof](n-carrier-loses-some-leaves.md) covers it only if that site ran and missed the leaf. It also took a cut from a site that was already down. **Tightened,** with a planted case that failed before. It still takes 5 s, where a lease lasts 15 s. No promise covers either |
| Three marks of leaves' bugs | They became plain demands, and a long keep-alive after empty disks has a new mark | Stricter. That rest is an open bug with no proof, and is listed so |
| What a host saves | Two tests follow the file's new content | As strict. What the file held is now demanded of the list of hosts, with an empty disk too |
| The recorder's search | Its excuses for listings are narrower, and its marks are plain demands with more cases | Stricter. The storm's test may wait longer before it retires, which only its new case needs |
| The same, for two disks | It panicked if the center lost power as it confirmed | Stricter: it then allows no later decision |
| An undoing that crossed a retirement | It demanded no `order_unknown`, and now demands it | The old demand was [the bug](n-undoing-in-doubt-beats-a-retirement.md). A new case keeps it where nothing crossed |
| Silences of 9 s | The mark's 2 of 12 is a plain bound, and the history has a new test | As strict |
| Old disks on an island | Restarts are a plain demand. One new test ignores expired ids in a small fleet | Stricter. **The known issue now names that case too** |
| A damaged line of the history | It skips the event of a renaming | As strict: each other event must still have its profile |
| A standing call's rig | It receives a byte in each step | As strict. A new test has the deaf gateway |
| A death beyond a cut | Its date may be 1 ms early | Fair: both times are rounded down, and the wrong date is seconds earlier |
| A center's many feeders | 250 ranges could take 50 queries, and then 125 | **Looser,** since a center now calls popular feeders itself. It takes 90, so **the bound is 100.** It is a cost, and the answers are checked as before |
| The simulator's crowded machine | An overrun process skips a stale backlog, at 2 µs a datagram | An easier model, but the agent does the same. This reader did not measure the 2 µs |
| `verify` | It has two caches, and saves its record first | No rule changed |
| Generators | Two new scenarios, and centers as watchers | Older seeds give the same runs, by reading |

No new proof of a limit was offered.

Later changes were read in the same way, up to de42774e.

| Test | Change | Verdict |
|---|---|---|
| A district that fades as its block begins | It allowed 2 seeds of 4, and now none | Stricter |
| A pair in bad weather | A new mark, on one seed | **It has no rate, so it cannot fail.** That case denies in 8 fleets of 15 |
| A center's feeders, thrift, and a walled fleet | Helpers have other arguments | The same demands, and new tests |
| `why` | More cases, and its page names the run | Stricter |
| Mutations | Two follow their code, and two are new | As strict |
| The recorder's failed seeds | Two more | Stricter |

## Since the preview of 0.7.0

Four models that had not made the changes read most tests that changed. What they found weaker, and is still so:

| Test | How it is weaker |
|---|---|
| Two status page tests of witnessed dates | They skip if the verdicts take over 20 s, which would hide a slow product too. `dates_test.go` has exact dates in simulated time |
| `TestAWatchFollowsRealGatewaysUntilItsOwnStops` | It passes over a `stale` and its `synced`, with no evidence of a stall |
| `TestTwoCentersSendOnlyTheLongOutagesAndUnderTheSameIDs` | It judges short outages by the center's own dates. Its check of one id for each outage is back, which nobody else has read |
| `fernlab waits` | Its DNS way asks again after SERVFAIL, as the usual resolver does. One query ends after 4.7 s, where the other ways get 10 s, so a verdict of 6.6 s on a busy machine failed the test |
| The real procedures test | It always passes `--adopt` |
| `contact/crowd_test.go` | It checks only a crowd that has found its place |
| `fernlab rollout --leaves` | After its first runs failed, it waits a keep-alive between the two sites' hosts, as the manual now asks, and asks no leaf that has yet to join |

Nobody else has read these yet:

- The status page's waits went from 30 to 60 s, and its six pictures need no longer be up to date at one instant.
- The storm step of the recorder's search waits before it retires, to keep clear of [an open bug](n-witness-dies-as-a-cut-begins.md).
- The search `lives` has one excuse that was added after a failure.
- The proofs of [a slow leaf's twin](../leaves-runs.md#a-slow-leafs-twin) and of [hung disks](s-hung-disks-let-the-revoked-in.md).

## With the work on speed

A model that had made none of the changes read those up to 22ff1c11. No checker's excuse and no generator had changed. It found three tests weaker:

| Test | How it is weaker | Now |
|---|---|---|
| Two new cases of `TestAnAlarmGetsNobodyInASlowProcessEvicted` | The simulator's machines foresee a long pass sooner than the real loop does. With the reader's copy of the loop's rule, they evict 2 and 25 living gateways. So figures of `fernlab hosts` since c68c4a55 may be too good | **Still so.** The two must share one rule |
| `TestACrowdOfStrangersGetsItsCertificatesFromEachOther` | Its bound went from a third to a half | Restored |
| `TestASiteThatIsMostOfItsFleetLeavesADeadIPVersion` | As its mark came off, its wait went from 40 s for all to 2 minutes for each gateway. It takes about 23 s | **Still so** |

`links` trial 18 and the case `only-a-slow-neighbor-is-left` [pass partly by luck](k19-refusals-near-a-slow-gateway.md). `TestALoadedFleetReturnsToItsEarlierTraffic/flap` and `TestBusyProcessesWorkTheirWayOutOfAStorm` each failed on one build in between, and passed on the next with no fix aimed at them.
