# A crash loop holds up a neighbor that has moved

Status: open.

**Found by** the tester that checks a record of requests against the promises, on real agents.

**How it shows.** At round trips of 0.6 s, a gateway crashes and starts at a new address. It is found after 11 to 14 s. If a neighbor is in a crash loop meanwhile, that takes 20 to 28 s, and its feeder is refused as long. With 20 ms of delay it is found within 7.4 s either way.

That is mended, since it now gives its word once most neighbors hold it. On 12 simulated seeds it was found after 8.4 to 9.8 s beside the loop, and no lookup was refused. But its join took 14 to 23 s, against 11 to 18, and until then it refuses its own clients' ranges and denials.

**Cause.** A new run whose id was held elsewhere says nothing until all in its range hold it, or 15 s have passed since the last objection. That keeps a twin from taking an id. The one that loops never comes to hold it.

**Tried in vain.** [A patch](../patches/n-crash-loop-holds-anothers-move.patch) ends the wait 4 s after the last objection, if three acknowledged neighbors consent and only one does not. On 12 simulated seeds, the join then took 12 to 20 s, against 22 to 25 s without it, and 8 to 11 s beside one crash.
The twins' tests passed on 300 seeds. It is not merged, since it weakens a guard against a wrong address and still breaks the promise.
Not waiting for a lone suspect that was joining, where all the others consent, left 4 of those 12 seeds at 19 to 25 s, and was dropped for the same reasons.

**Test.** `TestACrashLoopDoesNotHoldUpAnothersMove` is expected to fail.
