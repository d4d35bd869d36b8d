# A watch was not synced for minutes if a member had one way left

Status: fixed.

**Found by** a model testing watches, on real agents.

**How it showed.** With a member blocked from all but one neighbor, 3 watches of 26 were not synced after 65 s, though the range was complete.

**Cause.** Tries were relayed by a random neighbor of the watcher, which seldom had a way to the member.

**Fix.** Every second relayed try goes through a member beside it, which is its neighbor.

**Later.** The test failed on 4 or 5 of 60 shifted seeds. The count of turns was off by one, so the second, third and fourth relayed tries all went through a random neighbor, and one lost datagram cost over 10 s. With strict turns it fails on 1 of 120.

**Cost.** Half as many tries go through the watcher's own neighbors.

**Test.** `TestAMemberThatOnlyOneNeighborReachesIsSoonListed`.
