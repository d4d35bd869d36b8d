# Leads

Testers, all of them models, saw these or found them by reading. None has been followed up, so none has a page or a test. Those that could lose data or answer wrongly come first.

- With certificates, `fernlab chaos --shapes leaves` has an unmarked denial on seed 920018. That is 16 s after a carrier has lost 107 of 136 leaves, as in [the known issue](../leaves-acceptance.md#the-last-checks).
- `Skim` drops Hidden, Sought and Plea, but heeds Verdict. No block has yet turned that into a denial.
- A lease from a host's disk outlasts an authority or key that is dropped after the other site has vouched for it.
- The preview's command, at a later agent, gives a marked `down` for each slow leaf behind NAT when it reconnects. An unheard leaf's goodbye comes as `silent`.
- `fernlab hosts` got worse late in the work on [flanks](../flanks.md). Seeds 21 and 23 gave up 1,794 and 1,050 requests, against 1,594 and 483, and evicted 14 and 13 running gateways, against none. Nobody was denied, and the cause is not traced.
- At 2% of a core, a dead gateway amid a slow process was first denied after 20 s, against 6 s on the preview. Two feeders that were cut from each other, with their edges dead, had retries for 14 s, against 8. Each is one run.
- A witnessed `after` is up to 3.4 s early in a moving front.
- Among 1,150 real agents on full cores, a district's gateway got one unmarked `not_found` as a block began, behind one healthy bridge. Four more blocks did not show it again.
- `fernlab chaos --mode garbage --shapes leaves --seed 900048` had an unmarked denial at `dd57b9f3`, after memory was scrambled in a partition.
- By reading, `awaitReturn` dates an unseen death by another agent's time of a retirement, so clocks that differ can give wrong bounds.
- By reading, a marked down of a leaf during a stale watch may blur the dates of other outages, and a retired gateway's run beyond a cut may leave no gap while the watch is stale.
- `outage --history` says "began between" the first down's two times, even after a heal has widened the list's date.
- A center's fade of 4.5 s, with one death, once gave a `partitioned` down and a gap.
- A gateway that restarted mute, and then reached only one gateway, was found 13 times but did not join in 85 s.
- A district that moved behind a pair kept a watch `stale` for 35 s.
- Through unbound, the A query of a feeder with a leaf behind NAT, at a round trip of 3 s, once got no reply in 12 s.
- `audit` has no `--max-age`, so a running leaf that its NAT has forgotten is undecided. `find` says "this agent is cut off" when only a leaf is unsure.
- By reading, a client lists its watched ranges every 3 s at an agent whose stream is stale, which calls the leaves.
- While simulated gateways saved their peers only once, the luck of all tests shifted. `TestAConflictEndsWithEitherTwinsCleanStop` then had a conflict outlast a clean stop by 10 s, on one seed of 24.
- A bulk revocation through a slow agent kept the key changing for three minutes, with 1 to 11% retries.
- Clocks that step have been tried only in [the ledger](n-first-setting-of-the-clock.md) and in [the recorder's search](../recorder.md), and not on a real agent.
- `TestAFleetWithCertificatesRecoversFromJunk` had one seed that never settled on a draft, and none of 158 afterwards.
- With 40 of 96 tied by one pair, 49 of 52 ranges across the block were refused after 30 s, in one run on a busy machine. Rejoins beside a bridge took up to 35 s, against 24 on 0.6.0.
- With half of the fleet on 0.5.0, `walls` 70782472 denies; it fails on 0.5.0 alone too.
- `fades` 707827 gives up 422 requests at 1,000 gateways. The case `bridge-relays-stale-handshakes` missed its repair in 2 replays of 10. At 60,000, `loops` and `garbage` had a table wrong for a moment, 26 and 37 s after the fault.
- With [fewer timers](../cpu-floor.md), which should change only their luck, `TestJunkPassesForWordOfASilentSeedOnlyForAMoment` and `TestTheSmallestBudgetIsRepairedAfterItsNeighborsDieAndMove` fail.
- Wide seed 99002397 has a watch that stays unsynced for a minute.
- `storm-random` seed 691153 gives up 98,471 requests at 1,000 gateways. `links-random` 850002 and 850004 each break P4 or P9 about 30 times, mostly with ranges on long paths. `fernlab jams` seeds 831030, 831057, 831062 and 832048 take 19 to 36 s to recover.
- `fernlab bench` gives 6,328 lookups for a CPU-second at `375eaa49`, against 9,784 on 0.5.0.
- Among 21 real agents with 68 requests a second and 56 watches, 80 to 93% of attempts were refused as overloaded for 20 s after a nearly even cut had healed, in 2 runs of 2. The last ended within the promised 30 s. 0.4.0 refused none there, but denied wrongly earlier in its one run. Two attempts to repeat it, at 68 and 220 requests a second, had no refusal after the heal on 0.5.0 either. It is probably one of [the jams](../jams.md).
- At 10% loss in the whole fleet, a crash took about 16 s to be denied in 5 of 7 kills, against 3 of 9 before lost tries were sampled. Idle traffic rose by half or more.
- With one gateway at 75% loss, `FernmoorRepairStuck` fired on nine healthy gateways. `outage` with two agents that disagree on 6,400 retirements listed them rightly, but exited 3 at its timeout.
- Refusals are more common than in 0.4.0: 15 against 8 in 500 clean runs from seed 61000000 (`--vary links,pairs,watchers --shapes faults`). `links` seed 103 fails 16 replays of 30, against 7.
- A crash with a restart elsewhere, at round trips of 1 s, is acknowledged after 17 to 28 s, against 7 to 12.
- A narrow downlink alone, with a deep queue, kept a real agent jamming under 15 requests a second. In 15 simulated runs it did not.
- With `--mode garbage --vary links,budgets,pairs,watchers --shapes faults`, seed 83000228 misses its repair in 6 replays of 10, and 83000364 is refused in a settled fleet in 3. Both have gateways that may send 8 or 16 datagrams a second, and pass all 10 on default budgets. Clean seed 39001433, where all watch one another over slow links and IPv6, passes the bound of 400 bytes a second for idling in 17 replays of 40, with up to 590. Without its watches it takes 150, and sampling half as often changed nothing.
- Garbage seed 520336 (`--shapes faults`), with budgets down to 8 datagrams a second, misses its repair in 3 replays of 15. All tables are exact after about 30 s. One gateway that may send 8 a second then stays full, mostly of calls for others, so its hand-offs and tries do not end. By reading, a confirmation that comes after the next offer counts for nothing. No fix was tried.
- A storm among 1,000 repairs in 4.7 s in the simulator, against 3.6 s on 0.4.0. That is about the second which verdicts now allow for ARP. The rest of the 7.3 s on real processes is not traced.
- A link that narrows while it idles still fills a deep queue once, for about 30 s. After a narrow spell, the rate was still read as an eighth of the true one 90 s later.
- A gateway on a field link now and then takes itself for lossy by chance: the estimate remembers about 24 tries, and three or four lost ones take it over 12%. Among 400 under a crowd, that happened 50 times in three runs. If it then dies, the neighbors that it has told take 5 to 7 s over its verdict. That was the cause in one traced failure of `TestAPopularGatewayDropsItsDeadNeighborsAsSoonAsAnyOther`, which fails on 1 seed in 20. A longer memory would also be slower to see true loss, which denials rest on.
- Two tests pass only by their seeds. `TestACrowdWithALargeLimitSparesAFeedersNarrowMember` has up to 2 retries in 2,400 on 2 seeds of 10. The crowd of `TestASteadyLoadIsAnsweredBehindADeepQueue` has one in 60 on 4 seeds of 40.
- A crash 12 s after a wall had healed took 11 to 13 s to be denied.
- One dual-stack restart of 32 held its feeder for 14 s.
- Opening 90 watches a second, of 200 ids, kept another watch stale for 60 s. With one range, and searches that take no time, 100 a second left it synced. Many different ranges were not tried.
- The agent's SERVFAIL takes 5.9 s through dnsmasq.
- `TestASpellOfPoorLink...` fails on 1 other seed of 60, untraced. `TestGatewaysThatRunOnlyEveryFade...` fails on 3 of 50, where a healthy neighbor warns of a lossy link. `only-a-slow-neighbor-is-left` has a refusal in 1 replay of 200.

Not yet tried: clock steps past the true time, wrong clocks across reboots, the alerts for slow lookups, stuck repair and mixed keys on a live fleet, the recipe for systemd-resolved, deep queues on shared channels, and a soak of an hour.

## From the first check of 0.7.0

[That check](../check-0.7-first.md#finds) has the steps and the counts.

| Lead | Seen |
|---|---|
| `TestHalvesOfANewFleetDenyNobodyWhileOneSeedStillCallsTheOther` founds its fleet after 24 s, not 8, probably since word of a silent seed is not taken back | 1 of 10 shifts |
| With the shift 1,000, the case `junk-planted-during-a-pause` had a refusal in a settled fleet | Once, on an early build |
| A twin's id is refused with `conflict` for 30 s after the listed twin crashes, as on 0.6.1 | Each time |
| The manual does not say that `--down-after` holds back `unretired`, nor that a restored center can give an earlier outage's id | Seen in real feeds |

## Wrong answers that did not come back

- With certificates, `walls` 100294 and 100324 each denied once. As 0.6.0 generates those seeds, neither denied in 40 more replays.
- A gateway whose source address changed once marked answers for seconds. Among 24 real agents on 0.6.1, we replaced one's address, changed its route's source, and rewrote its datagrams. None of 726 denials was marked. `TestAGatewayWhoseAddressChangesMarksNoAnswer` moves one in eight simulated fleets.
- A watch of the whole fleet was thrice `stale` 100 s after a partial heal. Since [a watch waits for no heal that drags on](n-watch-across-a-tie-never-syncs.md#a-watcher-inside-the-district), we healed eight simulated cuts by one pair or one bridge. The watches on both sides were whole within 30 s, and stayed so for 80 more. Real agents were not tried.
- A range once listed a gateway that a script took for frozen. Among 12 real agents, we froze one 30 times while ranges were under way, and asked again once all its threads had stopped. None of 660 answers listed it.

## Tests that pass by their seeds

The seven that were known were each played with 20 to 60 other seeds, by adding to every world's seed.

- Five passed all 60, on 41f4daa7 or just before. Their earlier failures did not come back, so no cause was found.
- `TestRadiosThatNarrowUnderACrowdLearnTheirRate` failed once in 60. That seed passes since [a full link's rate is read from its arrivals](n-feeder-that-narrows-jams.md).
- `small-budget-renews-too-seldom` passed its limit on idle traffic on about 1 seed in 12, since [word of a tie went round after the heal](n-word-of-a-tie-outlives-the-heal.md). That is fixed.

## Not yet followed
Models that tested the builds from a172c572 to 849c6f53 left these. None has a script.

| Lead | Seen |
|---|---|
| With seven tied sites, 19% of requests are refused. The cap of eight ways is a suspect | Once |

## Found last
Models found these on a1ac54e8 and just after. There was no time to try a fix, or to write a test.

| Bug | The finder's part | Seen | Cause, by reading |
|---|---|---|---|
| `partition` at 1,000 with an RSA chain breaks P9 once, and a gateway keeps temporary pointers | Certificates, simulated | 1 of 1, on seed 1, though an earlier build passed | Not traced |

These are leads only:

- Of 6,249 fresh searches on a1ac54e8, 7 denied. Their seeds are 774100 followed by 05023, 43058, 54048, 38025, 48001, 49063 and 38045.
- `audit` took a comment below a CSV header for a bad row, once.
- One saved case of [a stale watch](r068-watch-stays-stale.md) fails 31 of 40 replays.

The search with slow disks lists a retired gateway as dark in 7 of 2,000 runs, twice with no reason given. [The recorder's page](../recorder.md#the-searches-of-the-keeper) has the seeds.

## After the work on speed

From a second reader, and from those who made the changes. None was shown on real agents.

- **`pacer/blink.go` can hide a real jam.** Fed only echoes of fifth tries, 1.1 s apart, a pacer saw no jam in 60 s, against 8.8 s without the rule. It could excuse only one spell in 10 s. 63 searches showed no difference.
- **`veto/pairs.go` sizes its room by the center's budget.** Eight ends on 64 kbit/s got 999 questions a second, against 155, with no gain.
- **`search/witnesses.go` finds a keeper that has missed a hold sooner.**
- `fernlab chaos --vary districts --seed 77100039 --runs 1` denied a running gateway behind a small budget, as on eeb0b438.
- The same with seed 880100021 refused a range after 30 calm seconds, which eeb0b438 did not. So did 1 of 46 replays of `bridge-omits-from-its-own-ranges`.
- `storm-random` at 1,000 broke P9 on three fresh seeds of five. On seed 8803 it gave up 2,261, against 1,289 on 0.6.1.
- On a32081aa, 1 replay in 60 of `seed-echo-restarts-the-knocks-of-an-outage` still had vetoes and ties flowing after 112 s. CI's own seed was that one. The next commit moved the luck, and did not find the cause.
- `fernlab chaos --seed 710100060 --runs 1` ends with 23 wake-ups a second for each gateway, where 10 are allowed, and seed 710100009 with 401 bytes a second. Both pass on eeb0b438.
- In a real fleet that reaches only its hubs, restarts took 8 to 15 s to join.
- Nobody has tried lenders behind NAT or on another IP version, revoked leaves at hosts whose disks hang, or a watch of over 1,024 in a fleet of mixed releases.
