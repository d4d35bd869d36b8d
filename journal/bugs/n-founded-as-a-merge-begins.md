# Newcomers that founded a fleet as a merge began were denied

Status: fixed.

**Found by** the fault search: `--mode garbage --vary links,pairs,watchers --shapes merges`, seed 91000258. A model traced it.

**How it showed.** Fifteen newcomers, one on a very slow link, had waited over 20 s to found a fleet when a restart tied them to a running one. That fleet left two of them out of complete ranges, 5 to 7 s after they were acknowledged.

**Cause.** Twelve gained a neighbor in the running fleet, and began their joins again. The three at the end of the line gained none, and a neighbor tells of a merge only once it is acknowledged itself.
So their wait ran out, and they acknowledged themselves as founders while the twelve were still joining the other fleet.
Joiners named their joining neighbors only to a roster that showed a digest, and the first sign of the merge had silenced all of the fleet's. So those were trusted again just before they learned the three ids.

**Fix.** A joiner also names them to the first member of a fleet that it meets, whether or not that shows a digest.
With the merge begun at seven moments from 19 to 26 s, 65 replays of 280 had a denial, and now none of 560.

**Cost.** At most one more message in a gateway's run. It is sent once, so the ids come late if every copy is lost.

**Tried in vain.** Joiners that had met a fleet put off their neighbors' founding. That left 7 denials in the 280, and took the last join of a returning crowd to 5.38 s, past its bound of 5.

**Test.** `TestJoinersAreNamedToAFleetWhoseRostersAreSilent`, and the cases `fleet-founded-*`.
