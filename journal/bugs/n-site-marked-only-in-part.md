# A site that lacks one member's seed is marked only in part

Status: fixed.

**Found by** a model testing the fixes against false denials on real agents.

**How it shows.** Four gateways found a fleet through a local seed. One also lists a member of the real fleet, from which it is blocked. That one [marks its answers](k04-fleets-whose-only-tie-is-blocked.md), and the other three deny the real fleet with no mark (3 runs of 3). Once it restarts, it does so too (2 of 2).

**Cause.** It tells of its silent seed only when it is acknowledged, and by then the others have counted. After a restart it meets acknowledged neighbors, and takes them for the real fleet.

**Fix.** A founder says so after 5 s, acknowledged or not, and a new flag of Standing takes the word a second hop. Its neighbors keep the word while it is off. After a restart it says so again, if it has never counted a fleet.

**Cost.** A new fleet of up to 16 with a dead seed is marked as a whole for a day, not in part. If the others restart while that one is off, they have no evidence left, which is [K4](k04-fleets-whose-only-tie-is-blocked.md).

**Test.** `TestAllOfASiteThatLacksTheSeedOfOneAreMarkedAlsoAfterARestart`, with sites of 4 and 12.
