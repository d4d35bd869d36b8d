# A watch stays stale for over 30 s after junk

Status: open. The watch's own waits are mended. The verdict that it waits for can still take 48 s.

**Found by** the fault search, and a model that restored a loosened test.

**How it showed.** 30 s after all gateways were scrambled and a member died, a watch was stale and still listed it.

**Cause.** In the watch: a failed range rested for up to 128 s and held up every other, and a suspect was tried only every 30 s. Below it: a scrambled member's last word can state a lag of 2 s and a slack of 12.75 s, and its neighbors then rightly give it the longest trial.

**Fix.** Only the ranges that failed rest, for at most 8 s unless there is a crowd or a small budget. A suspect is tried every 4 s.

**What is left.** With that, 18 of 200 seeds were still stale at 30 s, for up to 19 s more. In 13, a neighbor still held the dead member. The six that were traced were all in such a trial. Shortening it could deny a gateway that really is starved. The watch says `stale` throughout, and is never wrong. A watcher on a slow link whose roster is still being paged was not worked on.

**Tried in vain.** Calling no member a suspect before a fade has passed was not taken: it delays every `suspect` by a second. A member with no measured round trip now takes a bound from any answer instead.

**Test.** `TestARangeThatKeepsFailingIsSoonTriedAgainAndHoldsNoOtherUp`. `TestWatchesAreTrueSoonAfterJunkOrElseStale` reports the seeds that are late.
