# What is left of several fixed bugs, with no test yet

Status: untested. The models that made or tried each fix found these. There was no time for an attempt or a test.

| What happens | Evidence | The fix |
|---|---|---|
| An undoing at a center on 0.5.0 that stays isolated until its upgrade is dated too early, so an older retirement can hide an outage | By reading | [Upgrades](r105-upgrade-takes-the-earlier-decision.md) |
| An echo that a queue has delayed can undo a retirement | By reading | [Leaps](r002-leap-undoes-a-retirement.md) |
| A gateway that is cut off alone is dated as silent from the cut | By argument | [Dates](r008-return-beyond-a-cut.md) |
| An outage beside a center has it marked `partitioned` for about 5 s | Real agents | [Dates](r110-brief-mark-loses-every-date.md) |
| A history with no room on its disk for a copy is not trimmed, and only the log says so | Seen once | |
| A fleet can retire only 98,304 different ids in its life, and some fetches of revocations are not encrypted | [By the manual](differences.md) | |
| **New in 0.6.1:** after a whole fleet restarts with a wholly new key, a center with an empty disk can have a complete list without the dark. That lasts 1 s, or up to a day with a new, silent seed and `expect_gateways`. In that day no roster is saved | Real agents, 2 of 2 runs each. Gateways that doubt their folders serve a short roster as trusted | [Benches](r080-bench-with-another-key.md), which is kept since a bench is the commoner case |
| **New in 0.6.1:** a center that is on a bench while its fleet rotates the key leaves its record in `former-*` | Real agents, 2 of 2 | The same |
| Two fleet gateways that outnumber a bench with another key bring its ids home | Real agents, 2 of 2 | The same |
| A site of several machines keeps an IP version that its router has stopped passing, and is found at dead addresses or denied | Real agents, 6 of 6 | [IP versions](n-found-at-a-dead-ip-version.md) |
| A batch's upload behind a deep queue can still get that agent's gateways denied | 8 of 15 batches, before the last change to the client | [Silence](r028-own-delay-passes-for-silence.md) |
