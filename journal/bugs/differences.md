# Differences in the documents

A model compared the manual of 0.4.0 with the brief, and with itself. This is what became of each difference.

| | Difference | Outcome |
|---|---|---|
| X1 | SKIP+ may pass the bound on neighbors | Known issue, and [impossible](n-exact-skip-plus-passes-two-bounds.md) |
| X2 | Repair gets more time for a sole link to many, and for round trips over 1 s | The same page for the first. The brief names no links, so the manual states those that its times assume |
| X3 | Slow and shared links repair slowly | [K18](k18-shared-channels-jam-after-a-storm.md) |
| X4 | "Live" means "ran during the request", and key holders may lie | Kept. A gateway can die while its answer travels, so no answer can say more. Trust in the key is a limit of the design |
| X5 | A calm fleet may say retry for under 10 s, and to an origin over its budget | Kept. Datagrams get lost, and the brief lets the budget refuse lookups. Longer refusals are bugs, as in X6 |
| X6 | Degraded, mixed or shared links refuse for long | [K18](k18-shared-channels-jam-after-a-storm.md), [K19](k19-refusals-near-a-slow-gateway.md) and [the independent check](n-independent-check-fails.md) |
| X7 | The living are denied in a few runs, and in the model | [K3](k03-one-slow-way-left.md), [K4](k04-fleets-whose-only-tie-is-blocked.md) and [K5](k05-block-and-then-the-last-view.md) |
| X8 | Scale is not shown at 60,000, and crowded cores deny | [K24](k24-mass-rejoin-at-full-size.md), [K6](k06-agents-on-full-cores-denied.md) and [K23](k23-starved-machines-hold-up-answers.md) |
| X9 | Split sides "merge by themselves" | Wording. The sentence now has P7's condition. A fleet with no address that answers is not weakly connected |
| X10 | The random bits are a hash of the network and the id | Kept. They are as evenly spread, they outlast a lost disk, and garbage cannot change them |
| X11 | At 30% loss the manual permits no denial, and the aim was one in a million | The manual's stronger promise stays. Any such denial counts as a bug |
| X12 | Gateways that are short of CPU hold a feeder for over 10 s | [K23](k23-starved-machines-hold-up-answers.md) |
| X13 | A watch may be wrong for minutes if notices are lost | [K7](k07-watch-synced-with-the-dead.md) |
| X14 | The mark is misjudged near its threshold, and outlasts a heal by 3 s or 4 s | [K8](k08-first-denials-of-a-cut-unmarked.md). The times agree: 3 s count from the end of the repair, and 4 s from the heal |
| X15 | `Status` and `Health` with several agents | Wording, corrected in the manual and in Go's reference |
| X16 | HTTP answered 200 for a twinned id | Mended in the code |
| X17 | A stalled reader gets 30 s, or 10 s | Wording. They are two limits, and both pages now give both |
| X18 | Exit code 2 also means a crash | Wording, corrected |
| X19 | Rollbacks and mixed fleets | The loss in a rollback is mended. [K9](k09-omissions-beside-agents-of-0.3.md) has mixed fleets. The changelog of 0.3.0 says why earlier releases cannot roll |
| X20 | A rollback below 0.3.0 ignores `policy-rc.d` | Wording, corrected. Those releases' own scripts restart the service |
| X21 | A silent seed costs 15 s or 20 s, and ids stay 5 to 14 days or one to two weeks | The manual's figures hold. The others are in the changelogs of earlier releases |

## The manual of 0.6.0

A model compared that manual with itself, the brief and the manual of 0.5.0. The stronger promise stands, unless it is impossible, or would lose data or bring back a wrong answer.
A loss stays only where users gained and the changelog says so. Tests after "Open" are marked as expected to fail. Many of the older tests were matched by name, and not read again.

### Contradictions

| | Subject | Outcome | Test |
|---|---|---|---|
| 1 | A watcher's own link | 4 s stands. `NoticeWithin` is only the margin of dates, and now says so | `TestAWatcherThatCannotSendIsStaleInTimeButNotInAFade` |
| 2 | Freshness | 25 s stands, however many watch. A crowd may learn late, but is `stale` meanwhile | `TestCallersShowEveryChangeInWideAndPopularLists`, `TestOneOfACrowdDoesNotVouchLongForARangeThatHasDiedWhole` |
| 3 | `witnessed` | [Fixed](n-documented-names-are-missing.md) over HTTP and in `--json`. Go has `After` | `TestADownSaysWhetherItWasWitnessed` |
| 4 | Cursors after a restore | One that the backup has goes on, after a gap. Only a lost one gets 410. The references are corrected | `TestACursorFromBeforeARestoreIsRefusedThoughItsNumberIsUsedAgain` |
| 5 | A retired gateway behind a cut | One exception stands. The other two are [an open bug](r001-run-that-no-disk-has.md). **The form "within 10 s" has no test** | `TestARunBehindACutEndsARetirement`. Open: `TestARunThatNoWitnessHasSavedOutlastsTheirPowerCut` |
| 6 | What can be learned again | A retirement can once it has spread. Before that no other disk has it, so the stronger reading is [a bug, since fixed](r009-emptied-folder-and-a-crash.md) | `TestOldAndEmptyDisksCatchUpAndOverruleNothing`. Open: `TestARetirementThatHasNotSpreadOutlastsTheEmptyingOfItsFolderAndACrash` |
| 7 | Starting a watch | Both hold, of different requests: the picture starts one, and the list does not. The manual says which | `TestPicturesStayWatchedWithinTheirLimits`, `TestWhatAWatchSawOutlivesItAndItsGateway` |
| 8 | Overload | 503 at once stands. Only a request that the API has taken waits. Both pages say so | `TestPipelinedRequestsRunTogetherAndAreAnsweredInOrder`, `TestQuestionsPastTheirMemoryAreRefusedWhileOthersWait` |
| 9 | A second agent | A second stands for one that refuses, wherever it is. Go's reference now has the manual's cases. It is [impossible](n-frozen-remote-agent-holds-denials.md) for a silent remote one. **A second for a frozen local one with TLS was not tried** | `TestEveryRequestThroughEveryMixOfAgents`. Open: `TestAFrozenAgentOnAnotherMachineHoldsADenialForASecondAtMost` |
| 10 | A stream's timeout | [Fixed](n-stream-outlasts-its-timeout.md): `timeout`, `--timeout` or a deadline covers all of it. `Config.Timeout` stays as documented, or a whole fleet could not be streamed | `TestAGivenTimeoutCoversAWholeStream` |
| 11 | Stopping | The goodbyes take a few rounds. The 20 s for the disk stay, since less would lose data on a slow card | `TestADiskThatHangsIsWarnedOfAndHoldsUpNeitherChangeNorStop` |
| 12 | `partitioned` | The warning comes under half, and the mark also when most neighbors count under three fifths. Fewer marks would bring back unmarked denials. Counts are usually within a fifth, and almost always within a quarter | `TestOnlyTheSmallSideOfASplitIsWarned` now checks both. `TestTheFirstDenialsOfANearlyEvenCutAreMarkedOnPoorLinks` |
| 13 | Encryption | Impossible for the first datagrams of two that share no key. The manual now says what they show. The fetch of revocations is [sealed now](n-revocations-fetched-in-the-open.md) | `TestNoRevocationTravelsUnderThePublicKey` |
| 14 | What `found` rests on | It stands among members that do not lie, which is all that the brief covers. The page on security is about liars | `TestAMemberCannotGetAnotherFoundAtItsOwnAddress` |
| 15 | Tokens | Loopback beside TLS reads without one, and a revocation needs one only where reading does, as it is signed. "A change" meant a retirement | `TestTokenAndTLSBesidePlainLoopback`, `TestAChangeNeedsTheTokenWhereReadingDoesNot`, `TestACallerHasOnlyItsRoleAndItsPrefix` |
| 16 | Profiles | No lookup for each, except beside 0.5.0 and on a narrow link. **Ending the second exception was not tried** | `TestACollectorSendsProfilesAndSurvivorsAheadOnlyIfAsked` |
| 17 | `StartLookup` | [Fixed](n-documented-names-are-missing.md). The changelog no longer claims it for 0.6.0 | `TestAStartedLookupIsAnsweredUnlessItIsCanceled` |
| 18 | Every open bug | It stands. Both are listed now | `TestEveryBugIsInTheIndexAndEachOpenOneInTheKnownIssuesAndAMarkedTest` |
| 19 | Bug or limit | Both are impossible, and stay among the known issues, which list every broken promise | Open: `TestFleetsWhoseOnlyTieIsBlockedDoNotDenyEachOther`, and [the spare's](n-spares-spread-their-bench.md) |

### Lost promises

| | Subject | Outcome | Test |
|---|---|---|---|
| 1 | Neighbors | Not put back: [impossible](n-exact-skip-plus-passes-two-bounds.md) beside exact SKIP+ | Open: `TestExactSkipPlusKeepsToTheBoundOnNeighbors` |
| 2 | Repair | 90 s from any state stands. The sole link's time is impossible to avoid, by the same page. A forgotten address is [an open bug](k16-last-link-forgotten.md) | `TestEveryTinyStartGraphIsRepaired`. Open: `TestALastLinkOutlastsMoreLossesThanATableHolds` |
| 3 | Growth | Back in P2, and [broken](r062-repair-outgrows-its-law.md) | On that page. **It has not been run** |
| 4 | Finding | Back in P4. An origin over its budget may still be refused, or P5 could not hold | `TestEveryLookupIsFoundThirtySecondsAfterJunkInEveryVariable` |
| 5 | Scale | All figures are back in P6, and [broken](k24-mass-rejoin-at-full-size.md) at 60,000. **Nothing was run at that size** | `TestAHubFullOfDeadPointersTakesANeighborAndDrains`, and the scenarios `rejoin`, `hub-pointers` and `partition` |
| 6 | A restart is never denied | Back in P8 | `TestNoPlotDeniesAnAcknowledgedGateway`, `TestABlackStartExcusesNoDenialOfTheAcknowledged` |
| 7 | Never stops answers | Back in P9, and broken by the known refusals, such as [K19](k19-refusals-near-a-slow-gateway.md). The checker still counts a stop from 10 s | `TestTroubleOfSingleGatewaysHoldsUpFewAnswers`, which has a mark |
| 8 | Excuses | Unchanged. A merge is a heal, and a cold start's pointers are planted garbage, as the manual now says. A standing block or a link beyond P8 is a fault that has not stopped, and [excuses only those beside it](n-checks-excuse-too-much.md). A black start excuses only refusals | `TestP2RepairsIntoExactlySkipPlus` |
| 9 | Any mix of links | Back, and [broken](r067-narrow-fleet-under-field-load.md) | On that page |
| 10 | Four clauses | Back in P2, P5, P7 and their preface. Attempts of 3 s have [an open bug](n-flapping-link-holds-its-feeder.md) | `TestP2NeedsWeakConnectivityAndNoMore`, `TestJunkInTheRouterDrains`, `TestAFleetThatWasNeverCountedRejoinsWithoutItsSeeds`. Open: `TestALinkThatFlapsInStepWithAClientsAttemptsDoesNotHoldItUp` |
| 11 | Saving | All back. A starved agent [saves late](n-starved-agent-saves-late.md). The picture's save begins within a second, and its test only pins that period | `TestTheOutagePictureHasATurnAtTheDiskEachSecond`, `TestACrashJustAfterARestoreLosesNoLaterRetirement`, `TestASaveNeverWritesIntoTheOldFileOfPeers`, `TestANewNeighborIsSoonOnDiskHoweverLongThePeersWouldWait`, `TestANewFleetSizeIsSavedThoughThePeersWouldWaitAnHour`, `TestDamageCostsOnlyItsOwnLines`, `TestADamagedOrForeignRosterGivesNothing`, `TestARunAsRootLeavesEveryFileToTheFoldersOwner`. Open: `TestAStarvedNodeSavesANewFleetSizeWithinASecond` |
| 12 | Memory | All back. 64 MiB has [an open bug](k61-clients-pass-64-mib.md). Ending the oldest watches stays, as it serves that limit | `TestClientsCannotSwellTheAgent`, `TestClientsThatStarveTheSeatDoItsWork`, `TestWatchersThatVanishCrowdNobodyOutAndAreClosed` |
| 13 | Blocks | Back: found or `retry`. [A slow bridge](n-slow-bridge-is-heard-too-late.md) has its own page | `TestNobodyInATiedDistrictIsDenied`, `TestNobodyBehindASlowBridgeIsDeniedAsTheBlockBegins` |
| 14 | Watches | All back | `TestAWatcherThatCannotSendIsStaleInTimeButNotInAFade`, `TestANewWatchIsToldOfNobodyWhoHasNotAnsweredSince`, `TestAListIsNotCalledSyncedWithAMemberThatDiedWhileItWasStale`, `TestAMemberThatOnlyTheWatcherMissesIsASuspectInTime`, `TestAConflictShowsInTimeThoughAllNewsOfItIsLost` |
| 15 | Marks | Both back | `TestADenialIsMarkedIfItsRequestBeganInACut`, `TestTheSizeOfAnotherNetworksFleetIsNotRecalled`, `TestACountFromABenchDoesNotExcuseSilentSeeds` |
| 16 | Several agents | Both back | `TestARangeListsAnIsolatedAgentsOwnGateway`, `TestTwinsAreAConflictWhoeverReachesThem` |
| 17 | DNS | Back | `TestNoWayOfAskingGivesAStolenGatewayAsAPlainAnswer` |
| 18 | Retirements | The later stands again, but for [two power cuts](n-crossing-after-two-power-cuts.md). A member's power is [an open bug](n-retirements-need-no-proof.md). [The cap of 98,304 ids](n-register-holds-98304-ids.md) stays | `TestOfDecisionsThatCrossTheLaterStands`, `TestAFullRegisterRefusesNewIDsAndChangesNothing`. Open: `TestAMemberCannotWriteAnUndoing` |
| 19 | A bench's ids | Not put back: setting them aside [lost a site's dead](n-restarted-site-forgets-its-dead.md). A bench with another key is set aside again | `TestWhatMayBeABenchsIsListedAsDarkUnlessThereIsAnInventory`, `TestSparesFromABenchWithAnotherKeyBringNothingOfIt` |
| 20 | Security | Back, but for the group key, without which a fleet could not restart with the key that it had | `TestADatagramCountsOnlyOnceFromOneSource`, `TestOtherSitesCannotUseALoopbackAPI`. **None searches the folder for other secrets** |
| 21 | The agent | Back. A member still runs on without its port for clients, which keeps it in the directory, as the changelog says. `--json` is for the commands that print an agent's answer | `TestRefusalsHaveExitCodesAndCauses`, `TestASeedKeepsItsAddressesWhileDNSFails`, `TestALastGaspSaysGoodbyeWhileTheDiskHangs`, `TestEachCommandThatAsksTakesJSON`, `TestAStallEndsTenureAndEveryProofOfLife`. **That a suspend counts as a stall was only read** |
| 22 | Addresses | Not put back: such a gateway was found at an address that means another machine elsewhere. The changelog has the upgrade step | `TestAnAddressOnALANThatSitesShareIsNeverGivenOut`, `TestAnAddressOnALANThatIsRoutedIsGivenOut` |
| 23 | Upgrading | Not put back. Older fleets go through 0.5.0, which spares every later release the side-by-side upgrade. That release knows no certificates, so it cannot join a fleet that has ended its key | `TestWhatEarlierReleasesStoredOpensWhole` |
| 24 | Speed | Not put back. The 150 ms were a measurement of an older release. The longer waits keep the living from being denied, and requests from being refused | `TestAFadeThatTakesTheCarrierGetsNobodyDenied`, `TestAStormOnSharedChannelsEvictsNobodyWhoLives` |
| 25 | The audit | All back | `TestRearrangedFilesReadWhole`, `TestEveryGuessIsNoted`, `TestSampleTakesABatchNotTheWholeFleet` |
