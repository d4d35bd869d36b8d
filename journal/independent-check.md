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

## From `ec9144d` to `b4bfa55`

The check gained two things. A watcher that has heard nothing for 4 s must be `stale`, and a violation is marked if the cores were full when it began. The mark excuses nothing.

Runs on 1,000 processes are dear, and their records show no datagrams. So we copied the three phases of local trouble into simulator scenarios of 1,000 gateways,
and judged those by this check's rule for P9. The lab's checker had passed such refusals under `refused_after_member_fault`. Traces showed these causes:

| Cause of refusals | What became of it |
|---|---|
| A member that could send but not receive put off its own verdict for 15 s | It now says that it is deaf |
| A member that could not send read that as a full link, and held itself to 20 kbit/s for 10 s afterwards | Jams are now told by queues. With the row above, four seeds went from 321 refusals to 8 |
| Every origin in a crowd called a distant member itself, 700 times a second in all | A crowd leaves that to the home |
| A home's answer came after the origin's attempt was over | Homes search more often. That helps, but a crowded feeder with a crash loop still refused hundreds on some seeds |
| A member could not send to the origin, which kept calling it directly | Later calls go by way of another member |
| An absent id lies beside a distant gateway whose neighbors have died, or between a dead gateway and a crash loop | Still seen in the final runs |
| A gateway with a distant neighbor takes about 7 s to get its verdict, so a second fault in the feeder passes 10 s | Kept, as below |

**A trade-off between P8 and P9.** A verdict waits for word through the suspect's slowest neighbor, which may be the only one that still reaches it.
With 1% of gateways distant, about a quarter have such a neighbor. On `4ca813e`, over six simulated seeds, taking the wait out cut refusals from 51 to 4,
and those of the crowded feeder from 1,052 to 288. The wait stayed, because a fault may cost time but never a right answer.

Smaller runs on a busy machine had up to 24 late answers each, in the cold start, the garbage phase or while the cores were full. Their other violations were these:

| Seed | Gateways | Commit | Violations |
|---|---|---|---|
| 7001 | 250 | `aed0389` | 2 P9, after a member could not send |
| 7002, 7003 | 300, 250 | `1bb15cc`, `be7fa92` | 6 and 2 P9, for a crowded feeder with a distant member |
| 7004 | 300 | `7b15163` | 1 P9, for an absent id beside a distant gateway |
| 7005 | 300 | `bd27cc5` | Two watchers said `synced` while three dead members behind a distant one were still up |
| 7006 | 250 | `23c96db` | 1 P9, for a feeder with a crash loop and five crashes |

## The five runs at `b4bfa55`

**The product still does not pass,** though the violations fell from 63 to 14. It gave no wrong or late answer and no false denial, and kept its budget.
These are `make verify SEED=N` with 1,000 gateways, once for each of five fresh seeds, on all 32 cores:

| Seed | Requests | Lookups that had to be found; that could not be denied | Excused denials | Slowest repair | Datagrams; delivered late; missed | Violations |
|---|---|---|---|---|---|---|
| 9621 | 311,330 | 21,038; 137,218 | 9,031 | 17.0 s | 14.6 million; 2.6%; 47,894 | **4 P9, 1 watch** |
| 9622 | 300,466 | 20,378; 131,049 | 9,005 | 15.8 s | 14.0 million; 4.8%; 78,000 | **3 P9, 1 watch, 1 P6** |
| 9623 | 303,115 | 20,336; 134,839 | 8,624 | 14.5 s | 13.0 million; 0.8%; 19,358 | **1 P9** |
| 9624 | 308,616 | 20,603; 137,923 | 10,665 | 15.5 s | 13.1 million; 2.7%; 31,293 | **2 P9** |
| 9625 | 322,592 | 20,932; 145,882 | 8,768 | 16.3 s | 14.1 million; 4.9%; 84,997 | **1 P9** |

The cores were full for 7 to 10 s of each run. The check missed datagrams only in the cold start and the garbage phase, and P5 was not checked on those.
Repair from garbage took 14.5 to 17 s, where no repair at `ec9144d` took over 14.7 s. We did not find why.

| | What happened |
|---|---|
| P9 | 10 of the 34,340 repeated requests that had to be answered were not in time. Seven were ranges of feeders with a 64 kbit/s member and at least two crashes. Three were absent ids, two beside a distant gateway whose neighbors had died, and one between a dead gateway and a crash loop. These runs were not traced |
| P9 | One flapping gateway warned `lossy_link` and `relayed`, but never `link_outage` |
| Watch | Twice the watch of the whole fleet was synced only 40 to 41 s after the garbage, where 30 s are allowed |
| P6 | In a cold start, one lookup passed a gateway twice, and was then found |

Three runs before these had 20 cores, which is too few: the check delivered over a tenth of all datagrams late, and repair from garbage took 25 to 28 s.
Two more were stopped in their first minute, for a newer commit and for more cores. None of the three had a wrong answer or a false denial.

| Seed | Commit | Violations |
|---|---|---|
| 9601 | `7a53915` | 9 late answers; 4 P9 for the crowded feeder; 2 watches stale after garbage; 1 synced 9 s after a member had died; a status that still had a warning in the calm |
| 9611 | `b4bfa55` | 6 late answers; 3 watches stale after garbage |
| 9612 | `b4bfa55` | 2 late answers; 3 watches stale after garbage; 3 P9 for feeders; 3 P9 for an absent id past the last gateway, which had a round trip of 1.5 s |

The last kind is new, and came in a phase with CPU to spare. It probably follows from `80fad65`, since which only a living gateway's claim counts past the end of the line.

## Reviews of changed tests

| Change | Judgment |
|---|---|
| Not-found is earned by a witness, a goodbye or 1.5 s of silence; half a round trip of slack; heals and garbage excuse a lone gateway; a fade that runs into a pause | As strict as P8. None touches the rule for a target that is running and in reach |
| Refusals excused past half the origin's budget | Too loose, and now the whole budget. 500 chaos runs had the same findings either way |
| Denials excused for 30 s after a gateway loses every stable pointer to the bulk | Beyond P8's words if "reaches" means the link. Kept, since nobody then knows of the gateway. Removing it changed nothing in 500 chaos runs |
| A block's excuse asks for a third gateway that reaches the origin too | Slightly wider than P8's words, but only where a block names one of the two |
| No refusal deadline in chaos runs with a small budget | Allowed: the promises are for default settings. One such gateway exempts its whole fleet, so those runs say nothing about P9 |
| The lab's client pipelines past 32 attempts to one agent | Answers and deadlines are judged as before. The flood is somewhat lighter, so overload figures do not compare with older ones |
| The audit's tests | Sound, but a sample may now list 3,000 gateways where it could list 1,000 (it lists 1,408 to 2,040), and the audit's test of its request rate is gone |
| Signed numbers pass the formula guard | Safe: the pattern admits no operator after the sign, and tests now hold its edge. A phone number's plus may be lost in a spreadsheet |
| Plain loopback needs no token beside TLS | Within the interface, and documented. A local proxy to that address is unguarded even though a token is set |
| A key rotation may evict a stopped gateway | Sound: evicting a running one is still forbidden |
| A gateway outside the origin's overlay does not count as reaching a blocked one, and over 1.5 s with nobody to reach it is its own outage | Sound after narrowing. As first written, a neighbor that dropped its own table earned the excuse, and that hid a real denial |
| A last survivor may have heard a slow datagram that was on its way | Sound: the allowance comes from the scenario's links alone |
| No denial is too soon when a block runs into a pause or partition | Accepted only if that outlasts 1.5 s in the end. A shorter one is a fade, which P8 covers |
| The slow survivor's test pools three seeds, after one run failed | Looser in form, but accepted. Twelve seeds miss 5 to 21 lookups of 80, 17.5% in all, against a limit of 25% |
| The test of junk on a slow link probes every edge itself | Looser. It no longer shows that the gateway's own probes clear that junk within 30 s |

## For 0.3.0

**Problem.** The core was replaced, and P8 restated. The check never aimed at a return or a first join, starved nobody, and knew nothing of the mark, two agents, last gasps or `silent`.
Read against the promises again, it also gave excuses that they do not.

| | Before | Now |
|---|---|---|
| Stricter | The origin's outage excused its denials for 30 s | It excuses nothing. That excuse covered exactly the neighbor that misses a return |
| Stricter | Any pause of the target excused 30 s | Only one of over 1.5 s. The crowds' pause went from 1.5 to 1.4 s, so that it is judged |
| Stricter | A partition excused every denial | Until the heal, each connected part is held to P8, and nobody may be found across it |
| Stricter | The cold start excused every denial | Only those marked `partitioned` |
| Looser | One retry of a range in a calm fleet broke P4 | P4 allows 10 s, so every calm feeder request is repeated and held to that. The report counts the retries. This was decided before any run of the new core had one |

Two rules are still stricter than the words, since every build so far has kept them: an exact fleet ends a target's 30 s, and repair includes `joined` and `stable`.

| Question | Options | Chosen |
|---|---|---|
| How to starve a machine | A busy loop on one core, or a CPU quota, is real, but nobody knows whether an agent still ran every 1.5 s. Stopping and continuing a group together gives that in the record | The last. It shows no lag that builds up inside a running agent |
| Where to restart while cut off | The far third lies near the threshold, where the manual allows a few to judge wrongly | A third side of 7%. Those with a size on disk get only a seed that answers, so the seeds cannot stand in for it |
| A loaded machine | Excusing what happens then would let a product that fills the cores pass | Such violations are marked and counted. The exit code is 3 if there are no others |

**Where the check was wrong.** Twice, paused agents answered, which showed as 8 and 208 wrong answers. We first blamed a slow `SIGSTOP`, and made the check wait for it.
The second time every agent had logged a `SIGHUP`: the shell that started the run had ended, and the kernel wakes a process group that it leaves orphaned. The run now has a group of its own.
Its router set two timers for each datagram, so once it fell behind, each late one took a thread. At 1,000 gateways it missed 3.3 million datagrams and delivered 8.3 million late, with the cores full for under half the time.
With 20 queues, the next run missed none, and 43,000 were late in its cold start. Seeds 9101 and 9102 may have had the same cause.

### Runs while the core was being tuned

Up to 11011, other work kept the 32 cores full for about half of a run or more. So late answers are left out here, and refusals are upper bounds.

| Seed | Gateways | Commit | Violations |
|---|---|---|---|
| 11001 | 150 | `d4af459` | By the old rules: 5 P6 |
| 11002, 11003 | 150 | `01db3d5` | Beside distant gateways, some stayed unstable for 90 s, which ended both runs. 1 P9 each, 3 P4, 1 P6 |
| 11004 | 150 | `071cf8c` | 3 P6, 4 P9, 5 `silent`, 2 of watches. One command took a working agent for frozen, and gave the other's marked list |
| 11005 | 200 | `6229b92` | The machine was far too full: 107 P4, three commands like it and a watch through two agents, 2 P6, 2 `silent`, and the false P1 above |
| 11006 | 150 | `222c1ee` | 3 P6 |
| 11007, 11008 | 300, 100 | `5cd79f0` | 11 and 2 P6, 2 and 8 P9 (two of them by commands), 8 `silent` |
| 11009 | 150 | `08ac840` | 9 P6, 1 `silent` |
| 11010 | 1,000 | `b13457c` | The router collapsed, and the cold start never ended. 839 denials |
| 11011 | 1,000 | `bfcd073` | 22 P8, 18 P9, 10 P6, 1 P4, 24 of watches |
| 11012 | 300 | `f9f9878` | The cores were full for only 26 s. 15 P6, 6 `silent`, and the false P1 above |
| 11013 | 200 | `d4c91b0`, `6a8c2e1` | Ranges collapsed both times, the second on a quiet machine: 268 and 303 P4, 242 and 319 P9. The second also had one denial, 5 P6, 6 `silent`, and 4 of commands and watches |
| 11014 | 200 | `6a8c2e1` | A quiet machine. 6 P6, 2 P9, 1 `silent` |

| | What happened |
|---|---|
| P8 | In 11013, a starved gateway was denied 2.8 s after its machine began to starve, having run twice for under 0.1 s. And in a cold start of 1,000, the first are acknowledged after 4.5 s, while the overlay takes 15 s, and for 2 s some were denied with no mark |
| P6 | While an overlay is being sorted, a query's last step aside can go back to a gateway that it has passed |
| P9 | The waits for overlapping faults in one feeder add up, to between 10 and 13 s, or 27 s with a distant gateway |
| P4 | On a full machine, 2 to 4% of attempts at ranges got a retry after 30 s without faults, in three runs of five. One request was refused for 11 s |
| Collapse | With three feeders of 45, one of them drawing 20 ranges a second, three quarters of all attempts at ranges still got a retry a minute after the last fault, with CPU to spare. It was not traced |
| `silent` | A gateway that had moved was named twice, once with each address |

### Reviews of changes since `8ef3dc8`

| Change | Judgment |
|---|---|
| The lab's checker: junk planted in a pause counts from the resume; a fade runs into a crash; excused answers are timed; a first join has 10 s | Sound: each is in the promises' words |
| A steal excuses refusals from and about its machines, and no denial | Sound. A steal of any share earns it, so a slight one tests nothing of P9 there |
| A lone link's outage excuses a denial | Too wide, and narrowed: it also held where the origin had one link and the whole fleet reached the target |
| The origin's bad link excuses a denial, unless the target restarted meanwhile | Narrower than it was, but still more than P8 gives. This check gives none |
| The search's test listed seven seeds that might fail | Removed. Three were denials, and any less grave failure passed with them. Six passed by then |
| Junk on a slow link; the audit's rate; `down` behind the dead | All three are as strict as they first were. The audit counts a batch as one request, so the pace of its ids rests on the batch's own test |
| A lone crash's verdict may take 2.2 to 2.3 s, where it was 1.95 to 2.05, and 4 s after the observer's fade, where it was 3.5 | Looser, with cause: the fade is now counted from the first call to others. On 50 real processes a crash was answered for in 2.02 to 2.16 s, against 2.05 to 2.08 |
| A mass join has 5 s in all, or 10 s for first joins, where it had 2 s after the last new neighbor | Accepted: first joins now wait for the roster, and these are the measure's own allowances |
| A flooded downlink need not leave the uplink alone | Lost with the estimator that could tell the two apart |
| Tests of deputies' editions, a second way to answer seekers, the verdict's forecast, and news held back in a storm | Gone with what they tested. Searches, routing and replies have new tests |
| The example's test no longer goes through HTTP | It covers nine histories where it had one, but no longer runs the example's own client |
| Clients, commands, pages, sockets and the log queue | As strict, or changed to the new interface |

### After the collapse was fixed

These runs and reviews are by a model that wrote neither the product nor `verify/`. At `d88e0ef`, other work kept the cores full for three quarters of each whole run, and every violation fell in such a spell.

| Seed | Gateways | Violations |
|---|---|---|
| 11013 | 200 | 234 late answers, 5 P9, a last gasp that took over 100 ms, and a status that warned in the calm |
| 51884 | 150 | 59 late answers, 6 P9 |
| 24978 | 200 | 207 late answers |
| 11011, the cold start alone | 1,000 | 747 late answers. Exact after 18.6 s |

None had a false denial, a path that passed a gateway twice, or a retry of a range in the calm. The latest answer was 3.2 s past its deadline.
The longest refusals were of a feeder with a 64 kbit/s member, a crash loop and two crashes: over 12.6 s, and 34.7 s from an origin with a 3 s round trip.
One gateway that was blocked from its neighbors for 40 s never warned `relayed`.

### The five runs at `bd5a72b`

**Three runs pass, and two do not.** None had a wrong or late answer or a false denial, and all kept the budget.
The seeds were drawn beforehand and each was run once, two or three at a time, on 32 cores that were full for at most 1 s of a run. No datagram was missed or delivered late.

| Seed | Gateways | Requests | Lookups that had to be found; that could not be denied | Slowest repair | Retries of calm ranges | Violations |
|---|---|---|---|---|---|---|
| 44539 | 300 | 106,097 | 12,264; 47,112 | 32.6 s | 60 of 1,619 | **2 of watches** |
| 52752 | 150 | 47,620 | 2,378; 26,523 | 6.7 s | 0 of 304 | None |
| 65196 | 200 | 65,195 | 3,062; 34,635 | 12.2 s | 0 of 406 | None |
| 37747 | 250 | 83,411 | 4,533; 45,057 | 13.7 s | 0 of 626 | None |
| 85166 | 200 | 65,168 | 3,288; 36,393 | 10.8 s | 0 of 419 | **3 P9** |

| | What happened |
|---|---|
| Watch | Two lists were stale until 38 and 39 s after the garbage, where 30 s are allowed. Neighbors were exact after 7 s. But with feeders of 38 to 63 and 45 ranges a second, 70% of attempts at ranges still got a retry after 10 s, and half after 27 s. It looks like the collapse, except that it ended by itself |
| P9 | A feeder with a 64 kbit/s member, a blocked one and one to five crashes was twice refused for over 12.6 s. One with a crash loop, a flapping member, a blocked one and five crashes took 10.8 s |

These fleets are smaller than the 1,000 of the earlier series, so the counts do not compare.
The eight quick fault scripts passed. So did `make rollout SEED=55831`: none of its 41,188 requests was answered wrongly, denied or left unanswered.

### The five runs at `4c07d72`

**Two runs pass, and three have late answers.** None had a wrong answer, a false denial, a lasting refusal or a fault of a watch, and all kept the budget.
These five fresh seeds ran side by side, beside a rollout and the test suite, so the cores were full for a third of each run. No datagram was missed or delivered late.

| Seed | Gateways | Requests | Lookups that had to be found; that could not be denied | Slowest repair | Retries of calm ranges | Violations |
|---|---|---|---|---|---|---|
| 62005 | 300 | 107,610 | 6,831; 57,029 | 15.8 s | 0 of 946 | **15 late answers** |
| 49589 | 250 | 87,935 | 5,240; 46,936 | 16.1 s | 1 of 696 | **15 late answers** |
| 31874 | 200 | 67,848 | 3,506; 37,083 | 13.3 s | 0 of 477 | **7 late answers** |
| 97478 | 200 | 66,100 | 3,218; 36,510 | 11.9 s | 0 of 404 | None |
| 91846 | 150 | 48,049 | 2,402; 25,436 | 11.0 s | 0 of 300 | None |

The latest was 0.94 s past its deadline. The machine was loaded for 27 of the 37. The other ten, in 62005, were sent within 2.2 s of the start of the garbage, with cores to spare, and were not traced.
The two seeds that failed at `bd5a72b` were not run again, so nothing here shows that their faults are gone. The eight quick fault scripts passed. So did `make rollout SEED=86745`.

### Further reviews

| Change | Judgment |
|---|---|
| A calm range has 10 s, where one retry failed a run | Looser, and exactly P4's words. A steady share of retries now shows only in the report |
| The crowd for a hot absent id lasts 8 s, where it was 5 | As strict about denials. The first join starts at 2 s and takes 4.3 s, so no call came after it. By accident the test had also bounded that join at 3 s, and now at 6 |
| The rebuilt watch's tests | As strict, but for two lists of events that may come in any order. A new test lets one of a crowd stay synced for 27 s with a feeder that has died whole: that is within P4, and far from the target of 5 s |
| The pacer's tests | Junk on a slow link is stricter. The starved process is now given its lag, and no longer has to distrust its readings |
| A fade lasts until a datagram sent after it can arrive, and one that runs into a block toward all is an outage | Sound: others see one silence, and stories hold both edges |
| A distant joiner's calls have 10 s; junk keeps a dead neighbor for 20 s at most | Stricter: every call must be answered, where one in 750 sufficed, and the limit was 60 s |
| A batch only looks ids up | Looser. Both limits on its rate went, and the audit's rate rested on them. What is left is that another client's lookups never fail |
| Blocked, lossy and distant gateways are troubled several at once; a hub's callers start with rosters | The same assertions. The hub's test no longer covers callers that start with nothing |
| The blocked gateways have 300 around them, where they had 500 | **Looser.** It was done for speed, and we first accepted it. But at `4c07d72` the test fails with 500: with six gateways each blocked from all but one neighbor, a living one is evicted |
| Over IPv6 a datagram may have 560 bytes, where it was 548 | Looser, and documented for relayed datagrams. IPv4 is now run itself, and held to 548 |
| The page's badge may warn of `short_of_cpu` alone | Sound: on a busy machine that warning is true |

| Denial called unavoidable | Judgment |
|---|---|
| 70010251 and 70024308: a fade, and then a pause 9 ms later or a block toward all | Confirmed. Others see one silence of 2.7 or 2.2 s, which P8 calls the gateway's own outage |
| 70004138 and 70003268: two or three found a fleet of their own | Confirmed as a kind, since founders with no working pointer see a cold start. Refuted for both runs: in the first, a knock had 6 s in which to pass. We took the second for unavoidable, as the reply to a knock was blocked, but `832f3a7` ended it: hearing the knock is enough |
| 81022234: a fade that runs into a partition | One silence by P8's words. We did not replay it |

## For 0.4.0

**Problem.** P8 gained its clause on heals, and P9 its exception. The check excused every denial in a heal, never merged two fleets, and had all links fast again before any calm.

| Question | Options | Chosen |
|---|---|---|
| Where do new phases go? | Among the old ones, or after their calm | After it, each with random choices of its own. Every seed keeps its earlier phases, and garbage is still followed by 30 s of quiet. A run takes 8 minutes, where it took 5 |
| How does a small merge show a short roster? | Two large fleets, in which a few gateways happen to have no neighbor in the other; or ids that are picked for it | Picked. Each of three gateways gets an escort for every level, so a second fleet of 55 is enough |
| What does P4 demand on mixed links? | One attempt of 3 s, as on field links, or the promise's 10 s | The 10 s. The stricter rule still holds for the first calm |
| How much does P9's exception excuse? | Any refusal of the feeder that begins in the longer wait, or only the time itself | Only the time: a request has its 10 s, plus as much of that wait as it overlaps |

The new phases alone, with 150 gateways:

| Build | Seed | Unmarked denials in the heal | Omissions after the merge | P9 | Other |
|---|---|---|---|---|---|
| 56ad384 | 3 | 86 | 278 | 5 | None |
| `ac1f0da`, after the whole of the old phases, which had no violation | 27001 | 0 | 166 | 1 | 4 late answers on full cores. A watch on a narrow radio was stale until 31 s after the storm |
| `bd2e837`, with the roster mended | 27001 | 0 | 0 | 1 | None |

A whole run at `7cfd1d8`, with 150 gateways and seed 27003, had one violation, on full cores: a feeder with two blocked members and three crashes within 4 s took 10.4 s.

A whole run at `14fecc8` with half of 120 agents on 56ad384 (`--other`, seed 27002) had none before the new phases. In the heal, 96 denials lacked the mark, all from old agents.
After the merge there were 41 omissions, half of them from new agents, and the stalls had 4 refusals. So a mixed fleet keeps those faults of 56ad384 until the last old agent has gone.

In the table, both refusals of the later builds were of a feeder whose member had paused three times and crashed. In the second run that feeder was refused for 22 s, and one later request took 10.04 s on full cores. The wait was then 20 s for any gateway, and is now 3 s for one that alone lags.

### Reviews

| Change | Judgment |
|---|---|
| A gateway with few neighbors calls twelve, where the test wanted seven | Stricter: it demands each of the seven by name, and that views make up the rest |
| The roster's tests add a gateway's neighbors to its disk | Needed, since a disk that lacks most neighbors is now dropped as foreign. The assertions are the same. They no longer show that such a disk's ids reach the fleet, which is the point of the change |
| The outage record's played watches share one list | Sound: the core's do |
| Its random test no longer wants a gap before `Since` if there is no gap at all | **Looser** in that case, and stricter where there is a gap. The old rule fails 3 seeds of 303: an earlier stretch of watching is forgotten, and nothing says that anything was lost. Accepted, since the record then claims nothing before `Since` |
| Across a cut, a death must be dated after it, where it had to have the reason `left` | Another assertion, and not a stricter one. A test of the merge alone has the goodbye's date, so nothing now checks the reason on real agents |
| The search's merges no longer restart one of a fleet of two | Accepted by a second reader: [the case](aimed-search.md#merges-heals-and-cold-starts) is an excused merge with three |

| Denial called unavoidable | Judgment |
|---|---|
| 92105901: a fade of 1.5 s, 45 ms in the open, and a pause of 9 s. It was left out of a range 1.1 s into the pause | Confirmed as outside P8, which covers one trouble at a time and no longer silence. The gateway was not running then, and others had heard nothing for 2.7 s. A protocol could catch 45 ms by sending more often, but none can catch every gap. The lab's checker is stricter than the words here, and stays so |
| 91618538: two gateways found a fleet, and leave out a third | Confirmed. One has an empty disk and the other as its seed, and neither has ever been given the third's address. The third knows only the first, and a block drops all that it sends there. So the two hear exactly what a new fleet of two hears. The checker blames it since a pointer connects them, though one way only and through the block |

### The outage record and the upgrade

A second reader tried these by the manual, on 30 agents, in a browser at a phone's size, and [under systemd](upgrade-cuts.md#cuts).

| Found | Outcome |
|---|---|
| A step that is killed leaves no agent | Mended |
| With `outage` deleted, a retired gateway was dark again, all dates were gone, and the command exited 0 | Mended |
| After a heal, a death that the cut-off agent had witnessed was dated from the cut, so the other agent's date won | Mended, to within 30 s. An agent on the larger side, asked alone, still says when it lost the gateway |
| A watch that saw a death in its first half second left no trace in the gaps, which failed a test by chance | Mended |
| Tests on real agents failed now and then under load. All had one key and the same ids, so two fleets could merge through a port that was used again | Mended: each test has its own key. With only 400 ports, one key failed 2 of the 20 runs that ended, and separate keys passed all 24 |
| After a restart, the page's "latest" dark feeders were those with the lowest ids | Mended |
| Each gap turns "power at" into "silent between" | Left. It is true, the command gives the sighting on the same line, and the page leads with it |
| A rollback to 0.3.0 costs a day of exit 3, also after upgrading again | Left. Its notice of a loss cannot be told from a real one, and it does drop the gaps and the dates of retirements. Avoiding that needs a writer of version 1 |

| Changed test | Judgment |
|---|---|
| Twins are never a plain answer | Stricter: every command must exit 3, `status` too, and a found id beside the twin must not hide it |
| The upgrade's checks, for the whole fleet in place of the neighbors | All twelve cases remain, among 25. One half of another test was lost, that a gateway which gives no answer holds a step up. It is back |
| What the new agent stored follows it | As strict: it still pins the exact order of calls, which has changed on purpose |
| The rollout lets the earlier release log "damaged" | **Looser.** It follows from the new checksums, and the new build is still held to a clean log. No test shows that 0.3.0 keeps its peers and entries. By hand it did |
| The page's tests on real agents, and of its picture | As strict. Words changed, and a restart must now give both the wide date and the sighting. Retiring from the page moved to a test with a token |
| A few found a fleet later, and the more have started the less each knocks | The same limits, but now only for gateways that remember a fleet. Without that memory the first still passes its lower limit and founds later, and a new test covers the knocks |
| No fleet is founded until the neighbors have stopped changing | As strict: the neighbors now report rest, so that only the change can hold the founding up |
