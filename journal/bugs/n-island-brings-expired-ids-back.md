# A district that returns after weeks brings expired ids back

Status: fixed.

**Found by** a model testing an operator's work on real agents.

**How it showed.** Four gateways were off for three generations of the roster, and came back 35 s before their backhaul. An id that had expired was then in every roster again, and a new picture listed it as dark. It also showed with no cut, in 2 of 3 black starts of 12, where 5 adjacent gateways had rosters two generations old.

**Cause.** A roster that is two generations old was dropped only while it was untrusted. The four had come to trust one another's.

**Fix.** A gateway that has been cut off since it started, or was within the last 30 s, keeps only the ids in sight when it finds itself two generations behind. It gossips those as signs, and tells its neighbors of the generation at once, so that the signs of the whole island follow without a gap.
One that started with a disk counts as cut off until it has had a trusted roster in a whole fleet. On real agents, a district of 14 in 42 gave all 42 the id before, and none after, nor did one of 30 in 90. The fleet's own dead stayed in all rosters.
The black start with old backups did not show again, before the fix (2 runs) or after it (1 run).

**Cost.** Until a gateway has reached its fleet, it counts that once a second. An island loses those of its own dead that the fleet has forgotten. Agents of 0.4.0 in the island still bring their ids back.

**Tried in vain.** Acting only where the views hold the whole island mended one of 4, and not one of 14, since one gateway that keeps its roster is enough.
Having every trusted roster that is two generations behind keep only its neighbors, and gossip those as signs. That dropped the id for rows of 4, 12 and 40, but with 40 a trusted roster lacked a running gateway for 0.4 s. By reading, it would also cost a young fleet its dead when it meets an old one, and the whole fleet its dead after one junk generation. Too many ids only put a gateway that is off into a list of the silent, while too few can hide the living.

**Test.** `roster/island_test.go`, and `TestAnIslandThatHasTrustedItsOldRosterBringsNoExpiredIDBack`.
