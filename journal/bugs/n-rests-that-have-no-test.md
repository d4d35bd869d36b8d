# What is left of several fixed bugs, with no test yet

Status: untested. The models that made or tried each fix found these. There was no time for an attempt or a test.

| What happens | Evidence | The fix |
|---|---|---|
| An undoing at a center on 0.5.0 that stays isolated until its upgrade is dated too early, so an older retirement can hide an outage | By reading | [Upgrades](r105-upgrade-takes-the-earlier-decision.md) |
| An echo that a queue has delayed can undo a retirement | By reading | [Leaps](r002-leap-undoes-a-retirement.md) |
| An agent of several gateways that loses its link can still report one gateway as down, marked | 1 of 16 gateways in one run on a busy machine, and none in 15 other runs. Not traced | [Housemates](r133-site-without-its-link-reports-all-down.md) |
| A gateway that is cut off alone is dated as silent from the cut | By argument | [Dates](r008-return-beyond-a-cut.md) |
| An outage beside a center has it marked `partitioned` for about 5 s | Real agents | [Dates](r110-brief-mark-loses-every-date.md) |
| A history with no room on its disk for a copy is not trimmed, and only the log says so | Seen once | |
| A fleet can retire only 98,304 different ids in its life, and some fetches of revocations are not encrypted | [By the manual](differences.md) | |
