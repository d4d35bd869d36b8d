# As a block begins, gateways behind a slow bridge are denied for seconds

Status: open.

**Found by** a model's [independent check](../last-check-0.6.md) on real agents.

**How it shows.** A district of 12, in a fleet of 36, is blocked from the rest in one direction. One of the 12 is not blocked, and has always had a round trip of 1.4 or 2 s.
From 2.7 to 5.5 s after the block begins, each side denies running gateways of the other. The large side's denials have no mark, and its watches say `down`. Later answers are right.

| Where | Blocks that had a denial |
|---|---|
| Real agents, a bridge with a round trip of 1.4 or 2 s | 14 of 20 |
| Real agents, 0.8 s | 0 of 10 |
| The simulator, 1.5 s | 7 of 8, with 113 denials in 960 lookups |

**Is it a breach of P8?** In those real runs, no denied gateway was a SKIP+ neighbor of the bridge. The lab's checker excuses that (`walledOff`), since no neighbor of the target reaches both it and the origin. So the searches for [K36](k36-bridge-denies-healthy-gateways.md) do not count it.
But P8 says only "while one neighbor reaches it", and the target's neighbors in the district do. The fleet stays connected, and the same gateways are found a few seconds later. A reader of the promise would not expect the denial.

**Cause.** It has not been traced. A bridge [testifies](../pleas.md) only for its own neighbors, and on such a link a plea and its answer take most of the time of a verdict.

**It can last.** Two other shapes denied the living, with no mark, for half a minute or more. Neither has been traced, and the test below covers neither.

| Shape | Denials in answers |
|---|---|
| 12 of 48 behind a bridge of 64 kbit/s in another district, blocked both ways | About 970, from the start of a block of 38 s to its end. No target was the bridge's neighbor |
| 12 of 36, tied to the rest by one pair on healthy links, for 60 s | 200 and 264 on 75385b86, and 122 on 5aeb6939. One run of 0.5.0 had none, but gave up 285 requests against 119. Another seed had none on 5aeb6939 |

**Tried.** [Two cures](../large-searches.md) for the short form held answers about the dead for about 11 s. None was tried for the lasting form.

**Test.** `TestNobodyBehindASlowBridgeIsDeniedAsTheBlockBegins` in protocol/search is expected to fail.
