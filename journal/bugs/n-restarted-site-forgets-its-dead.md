# A new site that restarts before its backhaul forgets its dead

Status: open. It is the price of [the fix for spares](n-spares-spread-their-bench.md).

**Found by** a tester of the rosters' fixes, on real agents.

**How it shows.** Eight new gateways are acknowledged before their backhaul is up. One dies, and the others restart. After the merge no roster has its id, and the outage list is complete without it, in 3 runs of 3. 0.4.0 keeps the id.

**Cause.** Seven disks that name an eighth gateway, and know nobody of the fleet, are just what seven spares from a bench of eight bring. Those must not add the eighth to the fleet's outage list.

**Fix, in part.** A roster is kept if three quarters of its ids are in sight. A site that has lost more still forgets them.

**Cost.** If three quarters of a bench are deployed together before their backhaul, the rest are listed as dark, as on 0.4.0. That can be retired, where a forgotten gateway goes unseen.

**Tried in vain.** Nothing else was run. With half in place of three quarters, two spares of a bench of three would spread its id again. Storing who was seen during the cut needs a new file, and a bench whose seeds are the fleet's would look the same.

**Test.** `TestASiteThatStartsBeforeItsBackhaulKeepsItsOwnDead` has the part that is fixed. `TestASiteThatLosesManyAndRestartsBeforeItsBackhaulKeepsItsOwnDead` is expected to fail.
