# A watch stays stale for over 30 s after junk

Status: open. It is left in 4 seeds of 200, for at most 2 s more.

**Found by** the fault search, and a model that restored a loosened test.

**How it showed.** 30 s after all gateways were scrambled and a member died, a watch was stale and still listed it.

**Cause.** In the watch: a failed range rested for up to 128 s and held up every other, and a suspect was tried only every 30 s. Below it: a scrambled member's last word can state a lag of 2 s and a slack of 12.75 s, and its neighbors then rightly give it the longest trial.

**Fix.** Only the ranges that failed rest, for at most 8 s unless there is a crowd or a small budget. A suspect is tried every 4 s.

That left 20 of 200 seeds stale at 30 s, for up to 18 s more. Shortening the trial could deny a gateway that really is starved, so the junk is now kept from being stated:
the lag has a check value, and the link's delay is checked before each Sync.

**What is left.** 4 of 200 seeds are stale at 30 s, for 0.3 to 1.8 s more. No neighbor holds the dead member by then, and they were not traced further.
The watch says `stale` throughout, and is never wrong. A watcher on a slow link whose roster is still being paged was not worked on.

**Tried in vain.** Calling no member a suspect before a fade has passed was not taken: it delays every `suspect` by a second. A member with no measured round trip now takes a bound from any answer instead.

**Test.** `TestJunkIsNoLag` and `TestARangeThatKeepsFailingIsSoonTriedAgainAndHoldsNoOtherUp`. `TestWatchesAreTrueSoonAfterJunkOrElseStale` reports the seeds that are late.
