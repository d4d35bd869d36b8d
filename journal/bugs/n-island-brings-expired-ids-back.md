# A district that returns after weeks brings expired ids back

Status: open. It is fixed for a handful of gateways, and not for a district.

**Found by** a model testing an operator's work on real agents.

**How it showed.** Four gateways were off for three generations of the roster, and came back 35 s before their backhaul. An id that had expired was then in every roster again, and a new picture listed it as dark. It also showed with no cut, in 2 of 3 black starts of 12, where 5 adjacent gateways had rosters two generations old. That is not fixed.

**Cause.** A roster that is two generations old was dropped only while it was untrusted. The four had come to trust one another's.

**Fix.** A gateway that has been cut off since it started, and whose neighbors' views hold its whole island, keeps only those ids when it finds itself two generations behind. On real agents that mends an island of 4. One of 14 still brought the id back, since one gateway that keeps its roster is enough.

**Cost.** Until a restarted gateway has reached its fleet, it counts that at each Sync.

**Tried in vain.** Having every trusted roster that is two generations behind keep only its neighbors, and gossip those as signs. That dropped the id for rows of 4, 12 and 40, but with 40 a trusted roster lacked a running gateway for 0.4 s. By reading, it would also cost a young fleet its dead when it meets an old one, and the whole fleet its dead after one junk generation. Too many ids only put a gateway that is off into a list of the silent, while too few can hide the living.

**Test.** `TestAnIslandThatSeesAllOfItselfBringsNoExpiredIDBack` and `TestAYoungFleetThatMeetsAnOldOneKeepsItsDead` in protocol/roster. `TestALargeIslandBringsNoExpiredIDBack` is expected to fail, and so is `TestAnIslandThatHasTrustedItsOldRosterBringsNoExpiredIDBack`, whose three gateways do not know that they are cut off.
