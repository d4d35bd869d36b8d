# As a block begins, gateways behind a slow bridge were denied for seconds

Status: fixed. A slow [pair](n-weak-pair-is-proved-too-late.md) is not.

**Found by** a model's [independent check](../last-check-0.6.md) on real agents.

**How it shows.** A district of 12, in a fleet of 36, is blocked from the rest in one direction. One of the 12 is not blocked, and has always had a round trip of 1.4 or 2 s.
From 2.7 to 5.5 s after the block begins, each side denies running gateways of the other. The large side's denials have no mark, and its watches say `down`. Later answers are right.

| Where | Blocks that had a denial |
|---|---|
| Real agents, a bridge with a round trip of 1.4 or 2 s | 14 of 20 |
| Real agents, 0.8 s | 0 of 10 |
| The simulator, 1.5 s | 7 of 8, with 113 denials in 960 lookups |

**Cause.** The bridge's word needs two of its round trips, and the verdicts came after 2.3 s. 0.5.0 had every trial wait for any slow gateway within two hops (`Ways.Detour`). 0.6.0 kept that only beside 0.5.0, and in fleets with few neighbors. That was read, and not bisected.

**Fix.** A gateway that misses several, of which one has a slow neighbor, tells all who have lost somebody. Each of those losses is then held for 1.5 s and two such round trips from its own first missed try. Word from across that has yet to be proved holds them for 5 s.
Single deaths do not pay, and nor does a plain storm on field links. [The lasting form](r129-tied-district-is-denied.md) had another cause.

With a bridge at 2 s, all of 22 simulated fleets denied, and now none of 11 does, nor at 3 s. Five fresh seeds on real agents denied nobody.

**Cost.** Several deaths beside a round trip of 2 s are denied after 5.5 s at the earliest, and beside one of 3 s after 7.5 s.

**Tried in vain.** [Two earlier cures](../large-searches.md) held answers about the dead for about 11 s.

**Test.** `TestNobodyBehindASlowBridgeIsDeniedAsTheBlockBegins` and `TestNobodyInATiedDistrictIsDenied`.
