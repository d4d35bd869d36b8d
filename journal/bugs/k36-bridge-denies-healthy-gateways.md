# The one gateway of a blocked district that reached the rest denied them

Status: open. [Fresh runs](../large-searches.md) of `walls` rarely deny. Since [ties](r129-tied-district-is-denied.md), what is left is a block's first seconds, among poor links or small budgets: [the replays](../ties.md) have the rates.

**Found by** a model checking the recorded history of real agents.

**How it showed.** Of a district of 30, 29 were blocked from the other 90. The 30th denied healthy gateways that it reached directly, unmarked, in 2% of requests.

**Cause.** A verdict rests on helpers that would have reached the suspect. Here only one could, and hundreds of edges were relayed through its one budget.
So both sides reached false verdicts and gained tenure by them, and the origin took anybody's denial.

**The fix of 0.5.0,** which remains only beside that release. A bridge knows what it is: it vouches for five suspects to five accusers within a fade, or spends a quarter of its budget on relays that are flagged as crossing a block, for three pairs or more.
Or four accusers still name their suspects 2 s after it has vouched for them. Slow links get the living accused too, but that ends with the first answer, so this sign holds on any links.
It tells those within three hops, in a new byte of Suspect, and those who have lost a neighbor pass it on up to eight. While that word stands their tenure does not grow by silence, and the bridge takes no denial of an id in its roster.
A report also says if its sender is cut off: see [K8](k08-first-denials-of-a-cut-unmarked.md).

**Cost.** While a bridge is overloaded, and for about 15 s more, [requests near it about a gateway that dies meanwhile get retry](n-deaths-near-a-wall-are-refused.md). See also [the measured costs](../denial-costs.md).
The bridge itself refuses about 85% of its own requests in the simulator, as it did before.

**Beside 0.4.0.** Its agents do not pass the word on. In three blocks on 120 real agents, the bridge denied in 70 of 1,708 requests on 0.4.0 alone, and in 6 and 47 of about 1,720 with either half on 0.4.0.

**Tried in vain.** These took storms and plain cuts for walls. Only the last was committed.

| Sign of a bridge | What went wrong |
|---|---|
| It relays datagrams of gateways that it has just relayed to | Every denial on the small side of a plain cut was refused |
| The same for pairs, and only if it has lost few neighbors itself | 17 to 29% of the large side's denials were refused |
| Vouching, also near slow links | Mixed links gave up 3,285 requests in a storm, against 78 |
| Flagged relays as a share of the budget alone, to peers that may have died | 711 against 98 |
| At least 50 such relays a second, whatever the pairs (e6cdc71) | One blocked gateway made a wall, and at least 4 in 2,500 wide runs refused for it. A narrow bridge made none |
| Vouching near slow links, for pairs that state no trouble themselves | It mended the three cases below, and took the narrow bridge from 5 replays of 12 to 1. But `mixed-storm` at 400 gave up 1,304 requests, against 124 |
| Two verdicts on gateways that then answer | Too late: 11 of 36 replays of those cases still denied, and the narrow bridge's as before |
| One verdict on a gateway that was vouched for | The narrow bridge: 9 replays of 30, against 10 |
| Three unheeded pairs, or suspects whoever accuses them | Signs in plain runs of the fault search, and the second in every mixed storm |

**Weak bridges.** In seeds 39000161, 310002699 and 310003248 of the shape `bridges`, the bridge had too small a budget to be found as a relay, and a delay nearby made its vouching no sign.
They denied in 5, 5 and 12 replays of 12. With the sign of unheeded answers, none does.

**A narrow bridge.** In the case `walled/narrow-bridge-is-never-found`, 42 gateways are tied to 67 by one link of 64 kbit/s, and 10 replays of 30 denied on 0.5.0.
The first accusations fill that link, and from then on about seven a second get through, seldom the same twice. Its word came 3 s after the first verdicts. With vetoes, none of 24 replays denies.
`walled/bridge-omits-from-its-own-ranges`, where the bridge has 16 datagrams a second, denied in 8 of 16, and on an earlier form of the vetoes in none of 12.

**A wider wall.** On real agents with good links, 39 of a district of 40 were blocked from the other 100. Three runs had 17 unmarked denials in about 2,000 requests, and 23 and 2 in 4,000; without the block there were none.
The word reached the third hop only on Syncs that went anyway, and so lapsed there after 10 s. When it came back, it no longer covered the earlier losses.
Now the third hop is told too, word from farther off renews it before it lapses, and a wall that returns within 15 s is the same wall. In the simulator 3 seeds of 8 had denials, and now none.
Of 150 clean and garbage runs of the shape, on an early form of the fix, 15 had a refusal of 10 s.

**Slow bridges, and links that narrow as the wall begins.** [False walls](../false-walls.md#weak-bridges) has each traced cause and its fix.

**A narrow bridge among poor links.** The bridge testified to a wall before the first denials. But only a gateway with no poor link in the matter held its losses for that, and narrow links passed the hold on to few.

| `narrow-bridge-among-poor-links` | Replays of 40 that deny |
|---|---|
| Before | 24 |
| Any proved crossing of a wall holds the losses, for up to 15 s | 15 |
| and the hold rides on Syncs | 5 |
| **and a narrow gateway that misses most keeps it 3 s longer** | 1 |

Those seeds guided the work, and no others were played. At 1,000 gateways, `storm`, `cuts` and `mixed-storm` then gave up 0, 2 and 64 requests, against 0, 1 and 66 on 0.6.0, with no false denial or violation.

**What is left.** [The large searches](../large-searches.md) have the counts, and four more causes that are mended.

| Case | Denies | What was seen |
|---|---|---|
| `narrow-bridge-among-poor-links` | 1 replay of 40, and last none of 24 | On a draft, the hold reached a narrow gateway of the small side 0.7 s after its denial |
| `bridge-has-no-neighbor-behind-the-wall`, with a round trip of 2.9 s | 11 of 120, 12 of 105, 2 of 36, and last none of 24 | In one, the small side denied 7.6 s into the block, with no sign of it. In the other, a range that took 19 s left out a gateway of the origin's own side. Both were marked. No fix was tried |
| A bridge with a round trip of 1.4 to 2.8 s, and gateways that are not its neighbors | None of 60 simulated fleets, against 21 of 24 before there were holds | Mended. It was not played again on real agents |
| `pair-with-a-small-budget`, where the far end of a pair may send 8 datagrams a second | 3 of 8, at 23 or 85 s into the block | That end answers too few tries for anybody to second its proof, so the tie lapses on the large side for a second or more. Its own proof could keep a tie that stands, which by the traces would mend the late denials. That was not tried, since the tie would then outlast its district. The promises assume the default budget, which is 40 times as large |

A side that no datagram of a bridge reaches cannot tell its wall from a plain cut, and denies with the mark. Nobody else has checked that argument, and no search has shown such a run.
Those behind a wall that the bridge does not hold are covered only by holes, and the checker excuses their denial.

A side of over 1,024 that was cut off and gets only a few links back [has a fix](s-arrival-in-a-large-fleet-lapses.md). Agents of 0.6.0 know no ties, so a tied district is also denied while part of the fleet runs that.

With half the fleet on 0.5.0, 2 of 300 runs of `walls` denied, and 4 of 400 on an earlier build. All six deny on 0.5.0 alone too, as do 8820079 and 8820188. Seed 7079 denied in none of 4 replays.
Seed 70782472 denies in 7 of 40 mixed replays, and in none of 40 with this release alone. By the seeds' draw, its narrow bridge ran this release in all seven, so 0.5.0 may not be alone to blame.
Counting answered pleas toward the word of a wall changed nothing. Also giving that word at five answered accusations, as 0.5.0 does ([patch](../patches/r031-wall-on-first-answers.patch)), left 9 of 40.

[One case is new since 0.6.1](../results-0.7.md#a-new-denial), and denied in half of its replays. [Flanks](../flanks.md) mended that family. The line that began it was not looked for.

**A way that may send 8 datagrams a second** testified to each gateway so seldom that the tie lapsed, and stayed so. A proof now counts for up to 30 s longer, by how often its way says that it can testify.
Of 74 such fleets, 9 denied before that and 5 after, with 142 and 57 wrong answers. The four that we traced came in the block's first 30 s, and three of them on its small side, where nearly all were marked. Their word came after the holds had ended.

**Test.** `TestTheHardestCasesKeepThePromises` bounds these rates. The fixes have `TestTheOneGatewayOfADistrictThatReachesTheRestDeniesNoneOfThem`, `TestAWideWallWithOneBridgeGetsNobodyDenied`, `TestNobodyIsDeniedBehindAWeakBridge`, the tests of `veto`, `tenure/veto_test.go`, `search/opinion_test.go`, `search/lastcall_test.go`, and `fernlab chaos --vary walls`.
