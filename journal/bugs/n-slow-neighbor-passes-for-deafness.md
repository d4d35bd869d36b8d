# A gateway with only a slow neighbor left took itself for deaf

Status: fixed.

**Found by** the fault search, when longer verdicts moved its timing.

**How it showed.** One of three gateways stopped, and another had a round trip of 2.4 s. The third then refused a range for 10 s, in 7 replays of 200.

**Cause.** Silence from all neighbors ends a tenure. The time allowed went by the mean round trip, which was still the quick neighbor's, so one gap between slow echoes exceeded it.

**Fix.** That time grows by what the quickest neighbor's echo takes beyond the usual. None of 200 replays is refused.

**Cost.** Such a gateway notices its own outage up to 3 s later. Its neighbors' verdicts on it are later by more.

**Test.** The case `only-a-slow-neighbor-is-left`.
