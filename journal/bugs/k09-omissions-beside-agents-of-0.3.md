# While a fleet is half 0.3.0, new agents too leave out the living after a merge

Status: fixed. No fleet has agents of 0.3.0 any more, so the allowances and tests below are gone: see [one release back](../one-release-back.md).

**Found by** the independent check, with `verify --gateways 120 --seed 27002 --other` and a program of 0.3.0.

**How it showed.** After heals and merges, complete ranges left out running gateways. Some came from new agents.

**Cause,** from reading. A hole is settled by two other rosters. Those of 0.3.0 stay trusted through a merge, and pass no sign of it on. Their denials do not say that they are cut off either.

**Fix so far.** An origin takes no other roster's word while its own has a sign of another fleet. [K2's fix](k02-roster-trusted-after-a-merge.md) gives it that sign from any new neighbor that shows no digest.

Nor does it take the word of a roster of 0.3.0 at all. This release flags its reports. After one without the flag, the origin asks that neighbor for an empty page of its roster, which has an age only from 0.4.0 on.

**Cost.** Beside 0.4.0, the first word of each neighbor's roster waits for one more round trip. Beside 0.3.0, holes wait for tenure: 150 of 1,800 requests after a merge got retry, against 108.

**What is left.** Only the merge of the check was played, on a loaded machine.

| Agents of this release | Second fix | Omissions by those | By those of 0.3.0 |
|---|---|---|---|
| Half of 120, seed 27002 | No | 0 | 6 |
| An eighth of 100, seeds 1 and 2 | No | 1 | 65 |
| The same, seed 2, all 1,200 ranges from new agents | No | 0 | |
| The same | Yes | 1 | |

So these runs show no gain from the second fix, and only its unit test does. The last omission came 6 s after the merge began, and was not traced.
An origin still takes the lists of collectors and the tenures of members, which may be of 0.3.0. To ask each of those for its release would double the calls to the busiest gateways of a storm, in every fleet that still has 0.4.0.

**Test.** `TestOtherRostersDoNotVouchForAHoleWhileThisOneHasASignOfAnotherFleet` and `TestRostersThatMissedAMergeDoNotHideAGateway`. `TestACollectorThatMissedAMergeDoesNotHideAGateway` is expected to fail.
