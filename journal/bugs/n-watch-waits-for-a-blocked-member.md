# A watch was not synced for minutes if a member had one way left

Status: fixed.

**Found by** a model testing watches, on real agents.

**How it showed.** With a member blocked from all but one neighbor, 3 watches of 26 were not synced after 65 s, though the range was complete.

**Cause.** Tries were relayed by a random neighbor of the watcher, which seldom had a way to the member.

**Fix.** Every second relayed try goes through a member beside it, which is its neighbor.

**Cost.** Half as many tries go through the watcher's own neighbors.

**Test.** `TestAMemberThatOnlyOneNeighborReachesIsSoonListed`.
