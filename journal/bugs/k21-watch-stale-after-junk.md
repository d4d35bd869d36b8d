# A watch stayed stale for over 30 s after junk

Status: fixed.

**Found by** the fault search, and a model that restored a loosened test.

**How it showed.** 30 s after all gateways were scrambled and a member died, a watch was stale and still listed it.

**Cause.** In the watch: a failed range rested for up to 128 s and held up every other, and a suspect was tried only every 30 s. Below it: a scrambled member's last word can state a lag of 2 s and a slack of 12.75 s, and its neighbors then rightly give it the longest trial.

**Fix.** Only the ranges that failed rest, for at most 8 s unless there is a crowd or a small budget. A suspect is tried every 4 s.

That left 20 of 200 seeds stale at 30 s, for up to 18 s more. Shortening the trial could deny a gateway that really is starved, so the junk is now kept from being stated:
the lag has a check value, and the link's delay is checked before each Sync.

That left 4 of 200, for up to 2 s. Their trials had taken a junk detour of 3 s or a junk block, which stays with a trial, and earns a second one: 27 s in all.
So an audit that finds a damaged view now has every trial forget its ways. No audit found one in 200 clean runs of the fault search. And a watch ends its rest as soon as a neighbor vouches for the gap.
None of 400 seeds is then stale or wrong at 30 s. About 1 in 40 is still marked `partitioned`, which is [a lead](leads.md). A watcher on a slow link whose roster is still being paged was not worked on.

**Cost.** In the 30 s after junk, a trial behind a real block may be a short one. In 200 runs with garbage, the same one failed before and after.

**Tried in vain.** Forgetting only the ways of a neighbor whose own check values fail left 3 of 200: the detour comes from junk in other neighbors.

**Test.** `TestJunkIsNoLag` and `TestARangeThatKeepsFailingIsSoonTriedAgainAndHoldsNoOtherUp`. `TestWordOfAVerdictEndsTheRestOfARangeThatWasRefused`, and `TestWatchesAreTrueSoonAfterJunk` on 24 seeds.
