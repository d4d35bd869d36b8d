# Checking the promises from outside

**Problem.** The promises gained P9, watches, round trips of 3 s and blocked neighbors, and `verify/` still excused every poor link.
A long round trip is covered only once it has held for a minute, and a run had to stay near four minutes.

**Choice.** The distant gateways get their round trips two phases before the trouble phase, so the minute costs almost nothing.
A phase of their own would have added about 100 s. P9 is judged on a separate stream of requests that repeat until answered,
so the rule that one attempt must succeed in a calm fleet could stay. A member's trouble excuses no range, where the lab's checker
allows 30 s: one crash holds a feeder up for about 3 s, so 10 s is already generous. That is why the lab's checker would pass many of the refusals that this one reports.

## Every run before those at `ec9144d`

| Seed | Gateways | Result |
|---|---|---|
| 9001 | 150 | The check as it was: no violation |
| 9002 | 140 | 3 P9: a dead id next to a survivor with a 3 s round trip was refused for 15 s |
| 9003 | 140 | No violation |
| 9004, 9006 | 160 | 16 and 5 P9: refusals of up to 25 s after a gateway could not send but still heard, and no warning of a crash loop. Also 31 and 10 false alarms about watches, which saw the check's own final kills |
| 9101, 9102 | 1,000 | The cold start never ended, on a machine busy with other work. See below |
| 9103 | 1,000 | Busy machine: repairs took up to 48 s, with 17,844 P4, 4,422 late answers and 1,030 faults of watches in those stretches. With CPU to spare: 19 P9, and one false denial, which a watch also reported |
| 9104 | 1,000 | Cold start only, back to back: `68a61b5` was exact in 11.3 s with about 1 million datagrams, and `7ae229b` in 21.7 s with about 2.7 million |
| 9105, 9106 | 1,000 | 9 and 13 P9; 27 and 2 watches still stale 30 s after garbage; 3 and 0 late answers |

The crash loop's warning came of these, and so did two fixes for the false denial, of a gateway that faded for 1.4 s again and again:
its fades had been read as a slow link. In 9103, the synced watches that lacked members all came 35 to 50 s into a cold start that was still merging.

**Wrong guess.** We took 9101 for a collapse of the product. The kernel's counters showed that the check's own router dropped a third of all
datagrams: short of CPU, it handled packets out of order, and a packet that it had delayed itself found the queue "full". It now
counts its queue drops and reports them. The product's cold start is dearer than it was all the same, and we did not find why.

## The five runs at `ec9144d`

**The product does not pass.** In five runs it gave no wrong or late answer, no false denial and no wrong watch event, and kept its budget.
But P9 was broken in each: a feeder with several members in trouble can be refused for over 10 s.

`make verify SEED=N` at `ec9144d`, with 1,000 gateways, once for each of five fresh seeds, on an otherwise idle 32-core AMD EPYC:

| Seed | Requests | Lookups that had to be found; that could not be denied | Excused denials | Slowest repair | Datagrams; delivered late; missed | Violations |
|---|---|---|---|---|---|---|
| 9201 | 326,886 | 19,786; 153,256 | 9,151 | 14.7 s | 13.9 million; 3.3%; 24,707 | **8 P9** |
| 9202 | 319,558 | 20,733; 157,629 | 9,003 | 13.0 s | 13.4 million; 0.1%; 0 | **3 P9, 1 P6, 1 P4** |
| 9203 | 305,483 | 20,425; 141,880 | 8,997 | 12.0 s | 13.2 million; 0.3%; 0 | **13 P9** |
| 9204 | 299,702 | 20,991; 133,681 | 8,555 | 13.1 s | 12.5 million; 1.1%; 303 | **6 P9** |
| 9205 | 322,105 | 21,674; 144,696 | 8,737 | 14.7 s | 13.9 million; 3.4%; 41,900 | **30 P9, 1 P6** |

The check lacked CPU in the cold start and the garbage phase, so links were worse then, and P5 was not checked on the datagrams it missed. It had enough in the three phases where P9 is judged.

| | What happened |
|---|---|
| P9 | 60 of the 36,281 repeated requests that had to be answered were not in time, all of them ranges. Their feeders had several members cut off, on poor links or crashing. At worst, a crowded feeder with 12 such members refused 88% of its requests over 42 s. A member that could not send but still heard can hold its feeder up for 15 s or more after its link is back |
| P6 | Twice, about a second after garbage was planted, a lookup passed its first hop a second time. Both were found in 4 hops |
| P4 | One range of the crowded feeder got a retry in a calm fleet. The promise allows 10 s of those; this check allows none |

## Reviews of tests that their authors changed

| Change | Judgment |
|---|---|
| Not-found is earned by a witness, a goodbye or 1.5 s of silence; half a round trip of slack; heals and garbage excuse a lone gateway; a fade that runs into a pause | As strict as P8. None touches the rule for a target that is running and in reach |
| Refusals excused past half the origin's budget | Too loose, and now the whole budget. 500 chaos runs had the same findings either way |
| Denials excused for 30 s after a gateway loses every stable pointer to the bulk | Beyond P8's words if "reaches" means the link. Kept, since nobody then knows of the gateway. Removing it changed nothing in 500 chaos runs |
| A block's excuse asks for a helper that reaches the origin too | Slightly wider than P8's words, but only where a block names one of the two |
| No refusal deadline in chaos runs with a small budget | Allowed: the promises are for default settings. One such gateway exempts its whole fleet, so those runs say nothing about P9 |
| The lab's client pipelines past 32 attempts to one agent | Answers and deadlines are judged as before. The flood is somewhat lighter, so overload figures do not compare with older ones |
| The audit's tests | Sound, but a sample may now list 3,000 gateways where it could list 1,000 (it lists 1,408 to 2,040), and the audit's test of its request rate is gone |
| Signed numbers pass the formula guard | Safe: the pattern admits no operator after the sign, and tests now hold its edge. A phone number's plus may be lost in a spreadsheet |
| Plain loopback needs no token beside TLS | Within the interface, and documented. A local proxy to that address is unguarded even though a token is set |
| A key rotation may evict a stopped gateway | Sound: evicting a running one is still forbidden |
