# Newcomers that founded a fleet as a merge began were denied

Status: open.

**Found by** the fault search: `--mode garbage --vary links,pairs,watchers --shapes merges`, seed 91000258. A model traced it.

**How it showed.** Fifteen newcomers, one on a very slow link, had waited over 20 s to found a fleet when a restart tied them to a running one. That fleet left two of them out of complete ranges, 5 to 7 s after they were acknowledged.

**Cause.** Twelve gained a neighbor in the running fleet, and began their joins again. The three at the end of the line gained none, and a neighbor tells of a merge only once it is acknowledged itself.
So their wait ran out, and they acknowledged themselves as founders while the twelve were still joining the other fleet.
Joiners name their joining neighbors only to a roster that shows a digest, and the first sign of the merge had silenced all of the fleet's. So those were trusted again just before they learned the three ids.

**Tried.** With the merge begun at seven moments from 19 to 26 s, 65 replays of 280 have a denial. Both attempts are committed and reverted.

| Attempt | Denials | Why it is not kept |
|---|---|---|
| Joiners that have met a fleet put off their neighbors' founding | 7 of 280 | The last join of a returning crowd took 5.38 s, past its bound of 5 |
| Joiners also name their joining neighbors to the first member that they meet, digest or not | None of 560 | `TestJunkLeavesNoWarning` then fails in round 17. The new field may only shift the junk that is drawn: without it, that test fails on 13 of the seeds 2 to 31 |

**Test.** The case `rare/fleet-founded-as-a-merge-begins` of `TestTheHardestCasesKeepThePromises` is expected to fail.
