# A pair that a restart merges with a fleet is denied for a moment

Status: limit. Until word of its first datagram has spread, the fleet denies the pair. The first proof below did not survive its check, and the second did. The later denials are fixed, and so are those of the one that restarts.

**Found by** the fault search, once a model had put back an input that its generator had dropped: `--mode clean --shapes merges --vary none`, seeds 104 and 227, 2 runs of 150.

**How it shows.** One of a fleet of two restarts with a seed in another fleet. That fleet denies the pair, which is acknowledged, until word of it arrives. The denials that we read were of requests sent within 0.2 s of the start.

**Cause.** The pair acknowledges itself without its seed. Until a datagram has crossed, the other fleet receives just what it would if the pair were off.
With three or more the checker excuses that as a merge. It does not for one that was left alone, since that would excuse a whole fleet whenever a lone gateway returns.

**The evidence.** With lookups from 1 ms after the start, the case has ten denials. The first comes after 95 ms, and the pair's first datagram takes 220. With the pair never started, the fleet gives the same ten answers at the same milliseconds.
There they are right, and owed. Wide seeds 71000240 and 71000476 shrink to this shape, and so does 39001054, whose denials are of requests sent within 0.8 s of the start. So do 91000182, 91000225, 91000234, 310002417 and 320001228. Seeds 74000159, 400000141, 410000018, 410000281 and 453002079 shrink to it too, with requests from within 0.15 s of the start. The checker still counts them.

**The one that restarts** is no longer acknowledged quickly while a seed that it does not remember has yet to answer, in a fleet of up to 256. It waits as a joiner among doubts does, for about 3 s.
With the seed 0.3 to 1 s away, it had been denied after its acknowledgement in 6 fleets of 6. Now it is in none of 24. A restart in such a fleet takes those 3 s if one of its seeds is dead, and never was its neighbor.
That does nothing for the other of the pair. For that one the restart is a merge, which the checker excuses only for two or more. We left the checker as it is.

**A second reader,** another model, confirmed it. In the five from 91000182, the request was sent within 0.2 s of the start.
The one way out would be a mark or a retry, but nothing in the fleet differs from a calm one, whose answers P4 owes. The pair's members could refuse for themselves, yet they are not the ones who deny.

**After the first datagram.** The fleet went on denying the pair for over a second, until repair had placed it. That datagram now [names the pair](../merges.md), and its word spreads in a few hops. The saved case has 1 denial where it had 11.

**The two runs** for what is left. In the first, one of the pair starts at time t with a seed in the fleet, a path of delay d away. In the second, both are off for good.
Up to t + d no gateway of the fleet has received anything from either, so all are in the same state in both runs. One that is h hops from the seed stays so for those hops too. In the second run P4 owes its client a not-found, so it gives one in the first.
So an answer before t + d is a limit. The denial itself is a choice, as another model pointed out: if every denial were held for d and the spread, no request that began after the start would be denied. That would slow every not-found.

**The hold, built.** [The patch](../patches/n-pair-merged-by-a-restart.patch) holds each answer that rules out an unknown id until 1 s after its request. Every complete range is such an answer, so none could take under 1 s, where a calm one takes a third of that.
It took the denials of eight cases from 69 of 80 replays to 1. To cover round trips of 3 s, or one lost datagram, it would need 2 s and more. It lost.

**Six seeds of the search for merges.** All have this shape. In five the denial comes before word can have reached the origin:

| Seed | From the start to the denial, ms | To the seed, at the least | And one hop on |
|---|---|---|---|
| 36918100040 | 60 | 160 | |
| 36918400036 | 71 | 400 | |
| 36918100049 | 235 | 220 | 260 |
| 36918300001 | 346 | 220 | 440 |
| 36918200039 | 91 | 40 | 80 to 100, by the jitter |

36918000036 was a bug. The fleet's roster had one of the pair as a dead id, so it doubted only the other, and denied that one for over a second. All who are named with a fleet that is at least half new are now doubted.
It failed 10 replays of 10, and now none of 20. Its case is `merging-fleet-lists-the-other-as-dead`.

**A thousand more merges** had 11 denials. In eight the origin had had no word of the pair yet, and in two that came within the same 50 ms. All ten came within 0.6 s of the start. The other [is mended](../large-searches.md#each-cause-and-its-fix).

**A tie that joins slowly.** In seed 92000992 it has 8 datagrams a round and 8,000 junk ids, and cannot send to the other of its pair. The doubt lapses after 4 s, and that one is found only after 15. The late denials that we read were marked.
That is a bug and no limit. [Renewing the doubt](../large-searches.md#what-failed-and-wrong-guesses) mended only some replays, and added refusals.

**800 more merges,** from seed 101000000 with `--shapes merges --answers-only`, had 5 denials, each within 0.1 s of its request. We read three. In each the tie had just started, and the denial came 0.1 to 0.2 s later.
One denied a gateway that had been acknowledged since the run began, so waiting for the seed could not have helped. The ten earlier wide runs were not replayed, since the generator has changed.

**Holding until the roster has the other fleet,** for 25 s at most, took the slow tie from 60 replays of 60 to 8. It mended none of those 5, and the runs with a refusal went from 11 to 19.
Ending that hold once an acknowledged gateway of the other fleet is a neighbor left 57 of 60. Both lost at first.

**That hold, narrowed, is now the rule.** It covers a fleet that is mostly new to the roster, once the roster has grown, and only answers that would otherwise be marked denials. The slow tie fails 10 replays of 60, and without its junk ids 5, where both failed 60.
In seven of the ten, the tie had not been acknowledged when it stopped, so it had no fleet to name.
Holding before the roster has grown left 8 and 1, but gave a fleet that is never reached retry for 25 s, which two tests forbid. Even then, 200 merges from seed 101000000 had the same one denial and four refusals as with no hold.

300 more merges and heals, from seed 103000000, had two denials, each within 0.25 s of its tie's start.

**One lost datagram.** `both-fleets-list-one-gateway` denies in 22 replays of 1,000. In the six that we read, the tie's first knock or the seed's word to the origin never came.
Both now go twice in a small fleet. That took 400 replays from 11 with a denial to none.

**The slow tie, at last.** It still failed 8 replays of 40. In five, the doubt had lapsed before the roster grew, so the denial was only marked. Answers now also wait while a gateway of that fleet is a neighbor.
In three, the tie had stopped just before it was acknowledged, and named no fleet. Any gateway that starts with a roster of its own now names that. None of 100 replays denies. 300 fresh merges had 7 runs with a refusal, against 8, and no denial on either build.

**Checked by a second reader, a model.** The runs part once that datagram has spread, which is within 3 s, while the promises let the answer wait for 10. So the denial is the price of quick answers, as the hold above shows, and no limit.
One way out would cost calm answers nothing. A gateway that restarts with a seed which it has never heard could put off its acknowledgement for a few seconds, until that seed has answered. For the other of the pair it is then an ordinary merge, which has a heal's 30 s.

**A second proof.** The first gave the answer 10 s. But the promises also hold for a client that repeats attempts of 3 s, and each attempt must be answered from what holds during it.
Let the pair have a round trip of 3 s to the seed, and let a client of the fleet look up the partner again and again.

- **Run A:** The pair is off. The fleet is calm, so P4 has it answer one of the attempts with not-found, within 3 s.
- **Run B:** The same, but the partner runs, and the other starts just before that attempt. Its link fades for 1.5 s as it starts, and its first datagram takes 1.5 s more.

No gateway of the fleet receives anything from the pair until that attempt is over, so run B gets the same not-found. So every protocol denies the partner in some run before word of the pair has reached the origin.

On a quicker path the runs part within the attempt, and only holding every not-found and every complete range for nearly 3 s would use that. No promise asks for it.
P8 forbids that a restart *turns* a gateway into not-found. The partner was not found there before, and rightly: it had never been in that part of the network. For it the restart is a merge, which has P4's 30 s.
The checker is stricter, and we leave it so, since it then still finds any denial after the word has come.

**Checked by a second reader, a model.** That proof stands for what it covers, and the quicker path is a merge.
Another reader agreed. The proof forces only a denial on a path that takes a whole attempt, which is not where the search sees them. Those on quicker paths are no wrong answers: the partner has yet to be in that part of the network, as in any larger merge.
A test bounds the rate of one saved case, at 3 of 8. None bounds the search's 7 of 100.

**Rate.** The search for merges has it in about 7 runs of 100, as on 0.6.1. Each such run asks within a moment of the start, on purpose.

**Test.** `TestARestartWithAFarSeedInAnotherFleetIsNotDeniedOnceAcknowledged`, `TestOneLostDatagramHidesNoMerge` and `TestAPairWhoseTieJoinsSlowlyBehindABlockIsNotDenied` pass. `TestAPairThatARestartMergesWithAFleetIsNotDenied` is expected to fail. Its first case failed on 40 seeds of 40, and now on 1. The other two ask before any word can have come. `TestTheHardestCasesKeepThePromises` bounds the first one's rate.
