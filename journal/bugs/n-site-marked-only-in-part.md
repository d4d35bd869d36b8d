# A site that lacks one member's seed is marked only in part

Status: open. There was no time for a safe fix.

**Found by** a model testing the fixes against false denials on real agents.

**How it shows.** Four gateways found a fleet through a local seed. One also lists a member of the real fleet, from which it is blocked. That one [marks its answers](k04-fleets-whose-only-tie-is-blocked.md), and the other three deny the real fleet with no mark (3 runs of 3). Once it restarts, it does so too (2 of 2).

**Cause.** It tells of its silent seed only when it is acknowledged, and by then the others have counted. After a restart it meets acknowledged neighbors, and takes them for the real fleet.

**Not tried.** Telling before the join, and taking the saved `fleet` for the word after a restart. Either would mark more new fleets for a day, where one seed is merely off.

**Test.** `TestAllOfASiteThatLacksTheSeedOfOneAreMarkedAlsoAfterARestart` is expected to fail.
