# 80,000 leaves at 16 hosts

Can hosts on their default budget carry field load with `max_age` zero, through a storm, the loss of a site and a carrier's outage? Before this, 16,000 gateways needed over half of four hosts' budgets, and by proportion 100,000 needed more than 16 have.

## The arithmetic

100,000 gateways ask 33,300 times a second. Four requests in five come from leaves, so hosts make them. A host may send 35,000 datagrams and 11 MB a second for lookups, which is a tenth of a link of 1 Gbit/s.

| All hosts send, a second | Reckoned, in calm | Measured | In the storm, at its height |
|---|---|---|---|
| Rings. Feeders and ids are Zipf, and a leaf is rung five times a second at most | 56,000 | 70,000 | 76,000 |
| Answers to leaves' requests | 30,000 | 29,000 | 54,000 |
| Queries among members | 15,000 | 27,000 | 32,000 |
| Tells to members | 12,500 | 40,000 with the next | 86,000 with the next |
| Asks and Tells between hosts | 101,000, or 24,000 if gathered | | |

So the limit was the traffic between hosts, and the asking about dead leaves. A feeder's leaves are spread over all hosts, and a request about a dead one stays open for 10 s. It asked each holder every second.

## The changes

| Change | Gain |
|---|---|
| A host gathers what it has for other hosts for 10 ms. A lone question goes at once | At 16,000 in calm, 35,500 datagrams a second fell to 26,000. A lookup takes 11 ms longer |
| A host says when to ask again: at the lapse, or after 3.5 s once six rings have failed. It tells of an answer or a goodbye meanwhile | With the first, 79,500 in the storm fell to 35,000. Not measured alone |
| A host whose rings wait for the budget drops new errands. One datagram in 16 may say why | Two hosts at 1.6 times their capacity found 2,860 of 5,500, against 622 |
| A leaf repeats an unanswered errand five times in 2.6 s, and then each 1.2 s. A slow answer is sent twice | See below |

**Refusing every errand aloud** found only 890 of those 5,500, since the refusals took the budget.
**Sharing questions at an origin** was not built. By arithmetic it saves 2.5 times on damaged feeders, in bytes only, now that datagrams are shared. **A larger budget** would pass in the simulator, which charges no CPU, and not on one core.

**Rare losses are common at this size.** The one late denial at 16,000 was not replayed. By the timers, a lost answer and a lost repeat give a denial after 3.1 s or more, about once in such a run.
The first run of `leaves-site` at 100,000 then refused one request of 2.3 million for 10 s. Its leaf had yet to miss the dead site, so only three of its seven tries can have gone to the other.

The false marks at 16,000 were [a fault of the census](bugs/n-one-gap-halves-the-count.md).

## At 100,000

Simulated, with a fleet key, 81,521 leaves or so, and 16 hosts of budget 4,096. Each is one run, on the build of its hour. The builds skipped the audit of the list of leaves, which changes nothing where no junk is planted, and takes most of the simulator's time at this size.

| Scenario | Requests | Violations | Busiest host, datagrams a second | CPU-minutes |
|---|---|---|---|---|
| `leaves-storm`, its first 70 s, without the return | 2.3 million | None, and no mark | 16,100 | 40 |
| `leaves-site`, seed 1 | 2.3 million | The one refusal above | 21,400 | 32 |
| `leaves-site`, seed 2, after that mend | 2.3 million | None, and no mark | 22,900 | 27 |
| `leaves-carrier` | 7.3 million | None. 1.2 million answers were marked, the last within 10 s of the last leaves' return | 19,200 | 60, and more to check |

| In that storm | Result | Must; aim |
|---|---|---|
| C2: a damaged feeder's survivors, p99 | 1.24 s. In the worst 10 s it was 2.77 s, and 1.92 s in the worst that lie wholly in the storm | 2; 1 |
| C3: the last lookup that was made within 40 s of a death has ended | 41.0 s after it. Of 61,716 later ones, three took 2.1 s | 45; 32 |

On the last build, `leaves-outages` at 4,000 gateways, with attempts of 3 s, broke no promise. At 16,000 only the first 26 s of the storm were played, for the counts of datagrams.

After the loss of a site, 8 hosts carry 10,000 leaves each at two thirds of their budget.

## The checker

It now reads L1 to L5 as they stand, and its tests plant a lie just beyond each excuse.

| Was | Is |
|---|---|
| L5 allowed a fifth more behind a NAT that forgets, and two fifths on IPv6 | No more. L5 counts IPv4's headers, so 20 bytes a packet are taken off on IPv6 |
| All hosts were one region | Each leaf is judged by its own hosts. A third of the runs that have several hosts a site have two regions |
| A frozen host excused a dead leaf that a watch had as up | It excuses nothing |
| Trouble at any one host allowed L3's longer time | Only the loss of a whole site does |
| Any cut of any leaf excused marks | Only the loss of a quarter of a host's leaves does |
| Unmarked denials were excused until three quarters of the leaves were lost, after any restart of the lost site, or for a bad link at any host | Only as [the](bugs/n-carrier-loses-some-leaves.md) [proofs](bugs/n-leaf-reaches-only-a-lost-site.md) say, or after the loss of a disk |

## What the searches found

The searches made about 6,700 fresh runs, 4,000 of them with certificates, on ten builds as the mends came. The last build had 763, of which two failed.
Three runs of the 6,700 are still open: 310372 below, and 303216 and 304318 at the end of this page. Seed 330067 showed [a watch that missed a goodbye](bugs/n-watch-misses-a-leafs-goodbye.md). Five more were reported as hung while starved of CPU, and passed when replayed.

| Seed | Found | Mended by |
|---|---|---|
| 200034 | A host changed its address, and went on listening while its leaves could not find it. One was denied unmarked | It begins its wait again |
| 201341 | A leaf tried a lost site every 25 s, so one lost try missed L4's 30 s | Every 9 s, slowing after 15 minutes |
| 210083 | A leaf that was down with the mark got a lease and died, which kept a watch stale until that lapsed | The mark stands meanwhile |
| 300167 | A host with an empty disk declared itself before it had fetched the list. 15 s later it told leaves that it was their only host | It hands out only a list that has caught up |
| 302312 | A host missed a watch's check, but its feed did not break, so a running leaf stayed down with the mark | The watch checks again |
| 302404 | Members with scrambled pointers knocked at a leaf on a private APN, over its plan | The simulator was wrong: only hosts reach such a leaf |
| 310106 | A leaf on the worst link lost all its tries at a site that had returned | The checker was wrong, for five minutes: the proof covers that |
| 310372 | A carrier lost 56 of 70 leaves. A lossy one's lease lapsed 13 s later, when only 17 were overdue, and it was denied unmarked | Not mended. The proof covers it, but the checker still wants the mark at once if three quarters of many are lost. Leaving answers to calls out of the heard was tried, and changed nothing |
| On real agents | Members that became leaves stayed in the fleet's size, so the rest marked all answers, and no more leaves joined | Ids that are in both the roster and the list are taken off it |
| Beside 0.6.1 | 8 runs of 150 refused a request for 10 s after all hosts had restarted, since their lists were not yet whole | A host says that it is behind. The same seeds and 50 more then passed. No test of the suite covers it |
| On real agents | A last gasp just after the loss of a site was denied after 5 s | A sure site's word of a goodbye in the last 7 s is enough |
| On real agents | Three crashes in a second, on a link that reorders, gave a false conflict | A twin must be heard 5 s after the other run was. Checked only in the simulator |

A watch's mark for unsure leaves now spares the ranges of an outage list that have no leaf. The watch's own `synced` keeps the mark, and so the count of all dark gateways stays absent, since it is not known.

## What is left

- Nothing at this size has had certificates, the storm's return, the 275 s in which marks must end after a carrier's outage, or a real processor. Whether one core can send 23,000 datagrams a second, and read as many, is not known.
- While a carrier is out, members' requests draw 33 Tells each. Their questions to one host are not aligned in time.
- After 42 minutes without a site, a leaf tries it only every 25 s again, so one lost try misses L4's 30 s.
- In garbage seeds 85000, 86156, 304318 and, with certificates, 303216, members of a fleet of 8 to 20 seem to have marked their own answers beside paused neighbors. The first two no longer show. None was traced, and none has a test.
- An earlier build's seed 82156 had an origin deny a member unmarked after a mark. That may be the checker taking a leaf's mark for the origin's.
- The checker calls a lookup late only after 3 s, so L3's 1 s after a goodbye rests on the tests of `sim`. No flaw was planted in the protocol to measure the search's reach.
