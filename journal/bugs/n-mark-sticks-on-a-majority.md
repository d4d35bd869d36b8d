# With just over half of the fleet up, a mark never ended

Status: fixed.

**Found by** two testers of the core's fixes, on real agents.

**How it showed.** With 4 of 9 off, one survivor restarted. All five then marked every answer `partitioned`, still after 240 s. With 10 of 30 off, three did.

**Cause.** [The fix for a mark that lapsed](n-mark-on-anothers-word-lapses.md) renewed it for as long as the count was under three fifths, which a calm majority's can be for a day.

**Fix.** It is renewed only while repair is at work.

**Cost.** None was seen. The run behind the first fix still passes 60 replays of 60.

**Tried in vain.** Nothing.

**Test.** `TestAMarkOnAnothersWordEndsOnceRepairRests`. The first fix's test demanded the mark at rest too, which was this bug. It now plays a gateway whose repair is at work.
