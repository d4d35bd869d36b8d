# Newcomers that founded a fleet as a merge began were denied

Status: open.

**Found by** the fault search: `--mode garbage --vary links,pairs,watchers --shapes merges`, seed 91000258. A model traced it.

**How it showed.** Fifteen newcomers, one on a very slow link, had waited over 20 s to found a fleet when a restart tied them to a running one. That fleet left two of them out of complete ranges, 5 to 7 s after they were acknowledged.

**Cause.** Twelve gained a neighbor in the running fleet, and began their joins again. The three at the end of the line gained none, and a neighbor tells of a merge only once it is acknowledged itself.
So their wait ran out, and they acknowledged themselves as founders while the twelve were still joining the other fleet.

**Test.** The case `rare/fleet-founded-as-a-merge-begins` of `TestTheHardestCasesKeepThePromises` is expected to fail.
