# Jams: traffic that feeds on itself

## The problem

Sixty real agents carried 450 requests a second on a third of their budget. After twelve were killed, the rest sent at their full budget for 70 s, and 3,525 of 31,859 requests gave up, 1,014 of them about healthy feeders.
The same load, begun 30 s after the storm, had no refusal.

We wrote `fernlab jams` first. On 0.5.0's core, **24 of its first 24 seeds jammed for good**, at 50 to 80% of the load that the calm fleet carried, whatever the fault was. 61% of all requests gave up.
So our guess was wrong that holes were the cause. Seed 23 has no hole: 9 s at 1.1 times its capacity were enough, and 40 s later it still answered a quarter of what it could.

## The loops

The accounts of that run (`--write`, then `fernlab run --sim --roofline`) showed four.

1. **A late answer passed for a death.** A query that missed its timer had its hop probed, and was sent again in doubt, which had every keeper probe its subject. Probes and echoes were 146 datagrams a second for each gateway, against 9 when calm. They go first, so answers came later still.
2. **Timers knew nothing of queues.** They follow the round trip of probes, which skip the lanes. A lane holds 500 ms, and a call was repeated after 150 ms.
3. **Copies and receipts** depended only on the sender's own lane.
4. **Work was refused too late.** A request was turned away only when its own gateway's lane was full. All that were let in shared the room, and ran out of time together, half done.

All four have one cause: a gateway could not see that others were short of budget.

## What we built

A report says whether its sender is busy. That is a spare bit, which 0.5.0 ignores. `pacer.Strain` is the share of such reports in about the last half second, and it is the one reading that all four rules use.
We did not use the delay of answers, since a satellite's feeder would then slow every retry of a calm fleet.

These are eight cases at one and a half times their drawn load, which is 75 to 120% of what 0.5.0 carried. Each row leaves one part out. All have 455,000 requests.

| | Gave up | Slowest recovery |
|---|---|---|
| All parts | 17 | 6 s |
| Without longer timers | 67 | 34 s |
| Without sparing the probes | 335 | 7 s |
| With copies under strain | 36 | 6 s |
| Without the lobby | 9 | 6 s |
| With a lobby that is first come, first served | 13 | 6 s |

**Relays say it too.** Where 18 gateways reach only two hubs, those are the only ones that are busy, and they send few reports. With the bit on reports alone, real agents still refused 289 of 603 requests after two minutes. With it on relayed datagrams they refused none.

On real agents, the storm of the first paragraph now refuses none of about 32,000 requests, and the hubs none of 600, each in three runs of three.
These figures, and the 24 seeds above, are from before the search also asked for absent ids, so its seeds now give other runs.

## Beyond capacity

The table above shows no gain from the lobby. Its purpose is loads far beyond those, where we have not run the core without it. These are single runs at 40 gateways, on the first version of the lobby.

| Requests a second that are offered | Answered, calm | In a storm | Recovery |
|---|---|---|---|
| 5,500, with field load's share of ranges | All | All | At once |
| 55,000 of those, or 44,000 in the storm | All | 95% | 2 s at most |
| 4,000, all lookups being for different absent ids | 3,740 | | 1 s |
| 20,000 of those, or 16,000 in the storm | 5,160 | 3,720 | 10 s |

The second row flatters: a fleet of 40 has so few topics that nearly all requests share a search. The last two rows share none. Clients retry for 10 s, so recovery cannot be much quicker there.

This is `fernlab overload --gateways 30 --absent 0.5 --seed 86`, one run of each build. Each build is offered multiples of its own capacity.

![Answers against offered load](jams-overload.svg)

| | 0.5.0 | Now |
|---|---|---|
| Capacity: 99% within 1.5 s, requests a second | 666 | 2,862 |
| Answers a second at ten times that: calm; storm | 550; 294 | 7,998; 5,772 |
| The same, against its best | 100%; 91% | 100%; 100% |
| Answers in a storm, of those asked at 60% of capacity | 65% | All |
| Slowest recovery, to 30% of capacity | 20 s | 9 s |

So 0.5.0's answers did not fall further with more load: they stayed low. Requests that share a search are a part of the gain, and a larger fleet has fewer of them.

`fernlab jams --seed 9000` on that build was stopped for time after 24 seeds, of which 0 failed. In 1, p99 was at times over twice the calm figure more than 15 s after the fault, which was not traced. The 500 seeds that we wanted were not run.

## 500 seeds

`fernlab jams --seed 720000 --runs 500` was run on a later core, from before the changes to [full links](full-links.md). Four seeds failed, and none by refusals that went on.

- 720309 [denied a living gateway](bugs/n-forsaken-survivor-denied.md), which is fixed.
- In 720015, 720153 and 720475, traffic stayed 30 to 34% higher, where 25% is allowed. Each is a scattered storm whose dead never return, with half of its requests ranges. They gave up one request in all.
  A member estimates its crowd from the openings that reach it, and those are spread over the dead ids too. So it saw too few, and let every origin call it. It now counts the roster's ids.
  Traffic then rose by 16% in 720153 and 20% in 720475. Seed 720015 had come to pass by then, with 14%.

Recovery took 2 s at the median and 7 s at p90. In 14 seeds it took over 15 s, and up to 38 s. Two of those were surges, with 16 and 18 s. The other twelve gave up nine requests in all, and were not traced.

After that fix, 137 fresh seeds were run, from 831000 and 832000 on two builds. There was no time for 500. None failed. Recovery took 2 s at the median, and over 15 s in four: 19, 19, 29 and 36 s.
Those gave up 12 requests in all, and were not traced.
Of 74 more from 4600001, on 0.6.0 before its last fixes, none failed. Seeds 4600044, 4600062 and 4600071 took 32, 16 and 32 s. They gave up nothing, and were not traced either.

## Four queues in the lobby

With one queue, a gateway whose clients listed a fresh hole 20 times a second held its healthy lookups for 1.7 s at p90, and refused some. Lookups, ranges, retries of ranges, and the searches of watches now each have a queue and a debt.
Those in debt share the time equally, so one that asks little never waits. That p90 is now 0.19 s.

## Retries

We expected attempts of 3 s to be dear. In `mixed-storm` at 200 gateways (means of five seeds), they cost 9% more than one long attempt.

| | Gave up | Datagrams of requests, thousands |
|---|---|---|
| One attempt of 10 s | 54 | 199 |
| A retry starts afresh, and asks two collectors too (0.5.0, kept) | 57 | 217 |
| It resumes, and asks collectors only if it had met no member | 63 | 215 |
| It resumes, and always asks them | 69 | 222 |
| It resumes, and never asks them | 93 | 207 |

So resuming gains next to nothing in a storm, where the wait is for verdicts. A retry must also call the living again, since its word has to be newer than its request.
On one seed of the scoreboard it gave up more in four rows of seven (`storm-random` 4,779 against 3,933, `mixed-storm` 82 against 53), and it did not reliably catch a link that flaps in step with the attempts.
So it is out, and [the patch](patches/jams-resume.patch) is here.

## Tried and dropped

- **Sleeping until the verdict** ([the patch](patches/jams-sleep.patch)). A search that has a keeper's promise asks another keeper a second later. We let it do so only with half its budget to spare, and else after 3 s.
  At twice the drawn load, 92 requests gave up against 33, and in `shared-channel` 533 against 218. Keepers reach their verdicts seconds apart, so that poll is what finds the first. Under strain it already comes a second later.
- **A retry budget of tokens** was not built. The strain bounds retries to about one a second for each gateway asked about, and no search has needed more.

- **Counting a gateway's own busy reports as strain.** A collector then held back its own clients, and 542 requests gave up where 2 do now. Its rounds can wait at no cost, since each serves all who came.
- **Giving back the lobby's charge** when a range is handed to a collector: 2 gave up, against 3 without.
- **Only shunning a silent stranger under strain,** without telling its neighbors: no change among hubs.

## A narrow member of a crowded feeder

Up to 16 collectors each called every member five times a second, which is more than 64 kbit/s carries. A member that says it is crowded and is on a slow link now also says how long to rest between rounds: the time that it needs for 16 answers.
With 200 ranges a second on ten seeds, 109 of 24,000 attempts were refused before and 3 after. With twice that rest it was 14.

## A gateway that others keep busy

In `black-start` at 8,000, gateways beside the dark part were refused their own ranges of healthy feeders. A search without room could send one query in the time that the whole lane took to drain, and its calls went to the back of that lane.
Clients' searches that have not met the dead now share three datagrams in eight, and their calls go first. `TestAGatewayThatOthersKeepBusyStillListsAFeeder` shows it at 400 gateways. It costs a fleet that is asked more than it carries 2 to 6% of its answers.
The run at 8,000 was not repeated. `black-start` at 500 and 1,500 with 14 and 7 times the load did not show the refusals, and none of these changed it there ([the patch](patches/jams-front.patch)):

- Hops drop queries in doubt once their lane is 200 ms long.
- A busy best kin does not copy a query to the subject's likely neighbors. That was worse: 1,139 requests took over 3 s, against 970.
- Collectors' calls go first too.

In this patch and the next, `base.X` reads a switch from the environment.

## Slow links: nothing that we tried helped

A returning radio's join is slow because of its downlink, more than its uplink. Referrals fill that for three seconds. Its neighbors then miss its echoes, and their relayed tries, tests of the direct way and calls to helpers keep it full for five more.
These are means of ten fleets of 140, in which twelve gateways on 64 to 88 kbit/s return together ([the patch](patches/jams-joins.patch)).

| | Median join | Slowest |
|---|---|---|
| As it is | 8.9 s | 12.0 s |
| Six challenges at a time, while the link is slow or unmeasured | 8.5 | 11.7 |
| No referrals with a joiner's challenges | 8.7 | 12.2 |
| No relayed tries while the link is over half full | 8.5 | 12.4 |
| A joiner's datagrams are charged 150 bytes more, for their answers | 9.0 | 13.2 |
| As bounds: no relayed tries at all; and with three challenges at a time | 8.1; 8.1 | 10.6; 10.0 |
| As a floor: the same delay at 1 Mbit/s | 5.1 | 6.0 |

The first three together took the join p99 of `mixed-storm` at 300 from 15.1 to 13.6 s on five seeds, and the mean from 7.2 to 7.4 s. That is within the noise, so none is kept.
Having a gateway say that it is busy whenever its link is full or jammed left `shared-channel` at 150 as it was, and `narrow-scan` at 120 gave up 453 against 353.
What fills those links is repair, and what their requests wait for is verdicts. The next thing to try is a limit on what all its neighbors together send to one slow gateway.

## A distant gateway

A keeper had one call on its way at a time. At a round trip of 2.9 s a waiter needed up to 6 s, so one lost report cost a request its 10 s. A keeper now calls again each second for new waiters, if its subject is over 2 s away and shows no sign of being late for any other reason.

## DNS beside the lobby

DNS refused at once only after the core had done so, which the lobby made rare. A query to an overloaded agent then waited 4.7 s, and a client with a timeout of 2 s got nothing.
That failed `TestAHealthyAgentThatIsAskedTooMuchSaysSoEveryWay` in one whole test run of three. Queries over UDP are now refused at once for a round after any request has run out of time for want of budget.
