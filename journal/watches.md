# Watches

Polling a feeder cost 59 times the idle traffic, and still missed a 3 s reboot. A watch may cost about 100 bytes/s a gateway, which is one small
datagram a second. It must show a crash in 5 s, though a neighbor takes up to 4.2 s to reach its verdict, and a return in 1 s.

## Who tells the watcher

Only the last was built. The others fell to arithmetic, for a feeder of 32 and datagrams of about 95 bytes.

| Design | Why not, or why |
|---|---|
| Poll a digest of the range | A return in 1 s needs a poll a second: 190 bytes/s before anybody has worked the digest out |
| The watcher probes every member | 32 probes and replies in 2 s: 3,000 bytes/s |
| A home for each range, with a tree of followers | One subscription a watcher, and the best for crowds. But the home is a second detector, and needs an election, a handover and a merge after a heal. Ranges are arbitrary, so homes overlap. Its word is hearsay, so P1 and P8 would need new proofs |
| Subscriptions at a few members, whose neighbors cover the rest | Saves renewals, but a restart is proved only by the member, so each must be asked anyway |
| A subscription at every member and flank | Adjacent gateways probe each other every 2 s already, so two of them know of each change first. Renewing in turn, one question in 4 s, is about 55 bytes/s. No gateway serves more than itself, so none needs replacing |

## The rules

The watcher lists a range with a search, and then subscribes to each member and the gateway on either side. The answer is the member's own word.
While the subscription lasts, the member sends news whenever a neighbor next to it changes, and repeats it after about 1, 4 and 16 s, the last two times through other gateways.
News only says where to look: `up` needs an answer, and `down` a goodbye or a search.

Every 2 s the watcher asks one member in turn, or every 4 s in its own feeder. That renews the subscriptions, and finds a range that has died whole.
A popular gateway has its watchers pass updates on to one another. All watches of one gateway share their subscriptions.

A *question* is the message `Subscribe`. *Answers* and *news* are both an `Update`, which carries its sender's `Surroundings`.

## News is a hint

Trusting a neighbor's "it is dead" would save a lookup, about 0.2 s. It would also need sequence numbers against replay, and its own rules for a move, a return and
an unproved link, all of which searches have. So the watcher keeps nothing of the news, and only asks or searches where that and its list disagree.
News then needs no acknowledgement, and anybody may pass it on.

A member that a search leaves out stays up while it answers questions. Otherwise a joiner would flap, since it answers a second before it is acknowledged.

A watcher on the small side of a partition reports the others as down, marked `partitioned`. Staying stale instead would blind an islanded feeder
for a day, and any small fleet that loses half its gateways.

## What went wrong on the way

- **Dropping questions when the queue was full.** Silence set off retries, relays and lookups, which kept the queue full: 336 watchers of one feeder
  had not all synced after 30 s. A subscription now holds its question until its turn.
- **One answer for each question.** At 160 a second, 2,000 watchers should have taken 13 s. They took 46 s, and the feeder's ranges were refused meanwhile.
  With answers passed on in groups of 16, each under its own nonce, it is 4 s.
- **A search's own crowding as the sign of a popular range.** One wide range alone set it, and 336 askers did not. An answer now says how long the watchers are to spread their questions.
- **Retrying a failed search every second.** With gateways on 8 datagrams a second, 12 of the 13 breakages in 2,000 chaos runs had watchers, which kept
  those from ever catching up. The rest now doubles to 128 s, for the failed span alone.
- **Taking a member's address from its datagram.** A scrambled gateway stated a wrong one, and the chaos search found it in 400 runs. An answer repeats where its question arrived.

## When silence means no change

The chaos search found lists that stayed `synced` without a joiner, or past a restart: 4 in 3,000 runs with watchers. The three that were traced had two causes. A question stayed open
for 30 s or more, since its gateway was slow or blocked, and nothing made the list stale. Or no gateway at either end of a gap held a subscription and knew the other, so nobody sent news.

Searching each range again and again would bring back the cost of polling, and still miss restarts. So the watcher keeps one fact from each update, how far its sender sees,
searches only a gap that neither end sees across, and goes stale on a question that is 10 s old. That costs nothing when calm.

Real processes then showed a third cause: the dead send no news of the dead beyond them. So the members beside a silent one are asked, unless they have just sent news.

Asking itself without the link was a mistake at first: a scrambled gateway then vouched for a wrong address of its own. Only renewals skip the link.

## Storm load

These runs are of the first version. Its holding back has [since gone](#rebuilt-on-tenure).

When a random third is cut off, every watcher has a dozen members to confirm, and storm p99 rose by 28%, at 1,000 and at 2,000. The first guess was the searches,
and four ways to ease them gave nothing clear. Counting datagrams showed that news was the largest part, 16 a second from each gateway, and that it sets off the questions and searches.
A gateway's surroundings change several times in a storm, and each change went to every watcher.

| Change | Storm p99 at 2,000, against 3.0 s with no watchers | Cost |
|---|---|---|
| Hold news while an alarm is being passed on (f50abb9) | 3.6 s | |
| That, and fewer or joined searches | 3.5-3.7 s | |
| Hold news after any alarm | 3.2 s | A lone crash showed 1 s later |
| Hold news for 2.5 s once three neighbors are silent (4852a50) | 3.3-3.5 s | |
| Hold news, questions and searches while three are silent, for up to 2.5 s (chosen then) | 3.4 s | A lone crash shows 0.2 s later, and one in a scattered storm 0.4 s |

Each is one or two runs, and runs differ by about 0.15 s. The last was chosen for being one rule for both ends, with the shortest tail for crashes in `storm-scattered`: 5.4 s against 7.5 s.

Watchers seemed to add refusals in `storm-front`. Over 16 seeds at 1,000, storm p99 was the same with them, and 35 requests were given up against 22. The one that was traced was for an absent id in the moving gap,
which the core of that time could deny from one side only. Searching apart after a range has failed did help there: for a survivor amid the dead, crash p99 fell from 31-47 s to 13-18 s.

## Measured beside storms

Storm p99 without watchers, and with every gateway watching its feeder. Each is one simulated run at 350f5c1, from `fernlab generate SCENARIO --gateways N --seed 11 --watchers own`:

| Scenario | 2,000 gateways | 8,000 |
|---|---|---|
| `storm` | 2.39, 2.34 s | 2.55, 2.52 s |
| `storm-scattered` | 2.45, 2.41 s | 2.58, 2.48 s |
| `storm-front` | 2.07, 2.08 s | 2.11, 2.10 s |
| `partition` | 4.86, 4.93 s | 5.53, 5.91 s |
| `partition-interleaved` | 3.25, 3.23 s | 3.73, 4.28 s |

All passed but `storm-front` at 8,000, where one request was refused for 10 s without watchers, and two with them.

## Rebuilt on tenure

The first version, ported to the new searches, is d4af459. It had three wrong answers and one collapse.

- **A second watch took the first one's list on trust.** After 40 s without a link it opened with `up` for the dead. Asking again only the unsettled members still let through
  whoever had died in the last few seconds. Now each watch hears of a member only once that has answered a question asked after the watch began. The price is that a second wide watch fills as slowly as the first.
- **A wide watch stayed `synced` while a minute behind** (`storm-weather`: deaths seen after 25 s, and 67 s at worst). Staleness was judged by member, and a member's clock began only when the watcher got to it.
  It is now judged by watch: 10 s without a moment free of doubt, or over a page in doubt at once. That also covers thousands that return.
- **With 4,000 watchers, a feeder that died whole stayed `synced`.** Each member was spared for 96 s, and all had been asked at the start. The rest now applies to the range and its flanks together, and is at most 10 s.
- **A thousand watchers of a dying feeder all searched at once,** and again for each new flank. Each range of the dead is over 100 datagrams, or a wait at one collector, which got 900 queries a second.

Small fleets with one slow gateway also never fell idle. That was not traced. It ended when sampling began to allow for the round trip, empty ranges were no longer searched every 2 s,
and an answer that repeats the last one stopped setting off questions: two members that doubt each other had each other asked for ever.

`storm-front` at 1,000, seed 501, one run each. The layers below changed between rows, so only large differences count:

| Version | `popular`: given up; crash seen p50 | `far`: given up; crash seen p50 |
|---|---|---|
| d4af459 | 230; 19.9 s | 14; 3.4 s |
| Lookups for a few in doubt, one range for many | not finished | 1; 4.8 s |
| That, holding all back for the first 2.5 s of a storm as before | | 5; 4.9 s |
| A crowd takes turns | 443; 16.3 s | |
| That, once ranges of the dead went to a collector | 0; 9.4 s | 1; 5.4 s |
| Turns twice as long, and new flanks sought only every 8 s (kept) | 0; 11.4 s | 0; 5.1 s |

So a far watcher now learns of a storm's deaths later, and the fleet's lookups keep their promise.

| Mechanism | Fate |
|---|---|
| Holding back in a storm | Gone: no gain in that run or in `reclosers` |
| Asking 32 members on each side of a silent one | One range search, up to the nearest member heard lately |
| Joining and splitting the spans to search, and searching apart after a failure | Gone: a range now looks up each id itself, and apart a crowd cost 32 times as much |
| Two messages, and a queue of those to pass on | One message, passed on at once as `reply` does. Its bundles carry reports and tickets, so sharing them would have added code |
| A lookup after news of a goodbye | Gone: the news names the run, like any goodbye that is passed on |
| A gateway's shortcut to itself | Gone: its own address is proved over the network |
| Spreading a crowd's questions | Kept, and extended to searches |
| The watcher's own test of deafness | Kept. Tenure's is shorter than a probe interval and a fade together, and a watch of 60,000 takes six minutes to fill again |

Not built: subscribing with a lookup, which would have reused its retries. A keeper answers many origins with one call, so the member would never learn of them.

At 8,000 (`storm-front`, seed 7101), `center` and `far` gave nothing up. With `popular`, which is 4,000 watchers, the returning members are overloaded for a minute or two:

| Version | Given up | Wrong lists |
|---|---|---|
| As above | 243 | 1,101 |
| Sampling bounded to 10 s, and a turn that grows with the work | 261 | 1 |
| A crowd ignores mere doubts, asks a third more slowly, and lists only whole ranges | 102 | 0 |

An overloaded member is doubted by its neighbors, and that news had all 4,000 ask it again. Their searches of small gaps were all different, so none shared a collector.

## Left undone

Those 4,000 still break P9 for the feeder that they watch, and learn of its death after 42 s at the median, stale meanwhile. Each still subscribes to every member, so one return
costs 4,000 questions. A relay of subscriptions, one watcher for many, would end that.

A wide watch fills at the pace of its own questions, about 150 gateways a second. With 1,000 watchers a return takes 2 s, as they spread their questions.
A crowd's first searches are not spread, since nobody has yet said that it is one.
