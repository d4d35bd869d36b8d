# A new site that restarts before its backhaul forgets its dead

Status: fixed. [The fix for spares](n-spares-spread-their-bench.md), whose price it was, is undone.

**Found by** a tester of the rosters' fixes, on real agents.

**How it shows.** Eight new gateways are acknowledged before their backhaul is up. One dies, and the others restart. After the merge no roster has its id, and the outage list is complete without it, in 3 runs of 3. 0.4.0 keeps the id.

**Cause.** Seven disks that name an eighth gateway, and know nobody of the fleet, are just what seven spares from a bench of eight bring. Those must not add the eighth to the fleet's outage list.

**Fix.** No roster is dropped for looking like a bench's. One that lacks most of its gateway's neighbors only loses its generation, which another fleet counted.
The same loss had three more forms, which the test has too: a site of 60, one whose survivors return after the backhaul, and one that meets a fleet over two weeks old, where its generation 0 passed for an expired disk.
So a roster that is generations behind is now set aside, and stays on the disk, until the fleet's is trusted. It is dropped only if it has three quarters of the fleet's ids, and so was a copy.

**Cost.** A spare that was tried on a bench under the fleet's network name, and whose data folder was kept, has the bench's ids listed as dark. They can be retired, and expire in two weeks.
Any old disk with under three quarters of today's ids brings its expired ones back to every roster likewise, which 0.5.0 did not. `TestAnOldRosterWithUnderThreeQuartersOfTheFleetKeepsItsIDs` shows that.

**A large site.** One that has over three times the fleet's size, is two weeks younger, and restarts as it meets the fleet, has three quarters of the merged roster too.
But a copy would know some of the gateways that were running before it. So a disk is kept if it has none of the neighbors that were acknowledged when they were met.
A site of 40 beside a fleet of 6 lost its dead in 7 seeds of 12, and now in none: see `TestALargeYoungSiteThatRestartsIntoASmallOldFleetKeepsItsDead`.

**Tried in vain.** Keeping a roster if three quarters of its ids are in sight: a site that had lost more, or had well over 32, still forgot them.

**Test.** `TestASiteThatStartsBeforeItsBackhaulKeepsItsOwnDead`.
