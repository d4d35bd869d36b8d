# The last independent check of 0.7.0

The tester is a model that wrote none of the code, and changed none. It listed the promises from the brief and the manual, recorded what clients sent and got while real agents failed under load, and held that record against the true state.

It tried e2010fdb, 57b9ba4b, bebf8363, 0b6e8b56 and cc586a4c, beside 0.6.1 (b19cef47), on four cores of a very busy machine. Fleets had 12 to 48 agents, and one had 902 gateways in 22 processes. So nothing here speaks for a large fleet, or for speed.

**No lookup, range, stream, batch or DNS answer was wrong.** Two kinds of confirmed retirement were undone, and one false outage was stored without its mark.

## Finds

| | What happened | Seen | Now |
|---|---|---|---|
| 1 | A leaf took revoked credentials at a reload, and went dark. The manual says that it refuses them. | 3 of 3 runs | Fixed |
| 2 | With 15 of 40 dark, a center heard a gateway's goodbye and retired it 6 s later. When a neighbor that had stopped with it returned, it was listed again with `order_unknown`. 0.6.1 kept the retirement in 2 of 2. | A random trial, and 2 of 2 | Fixed |
| 3 | [A retirement was undone after a split](#a-retirement-that-is-undone-after-a-split), though the gateway had died on the center's side. | A random trial, and 6 of 6 replays | **Open**, and in [the known issues](../docs/known-issues.md) |
| 4 | The history stored a running leaf's `down` without `partitioned`, which the watch had. A client's narrower watch at the same center was enough. That breaks L2. | Two random trials, and 2 of 2 | Fixed |
| 5 | A new watch said `up` and `synced` for a leaf that had died within its keep-alive. The manual said that each had just been heard. | 43 events | A watch calls no leaf. The manual now says so |

### A retirement that is undone after a split

1. 14 of 36 gateways are split off for 25 s, so all centers mark their answers.
2. 3 s in, X and a neighbor crash, on the center's side. Six more neighbors of X run on there.
3. 8 s in, another neighbor of X crashes beyond the split.
4. 20 s after X's death the center retires it, which is confirmed.
5. The split heals, the neighbors return, and every center lists X with `order_unknown`.

No outage is hidden. Without step 3 the retirement stood in 6 of 6 scripted runs, which had other ids. So the far neighbor is the suspect, but that was not traced, nor tried on 0.6.1.

### Refusals, and smaller ones

- **24 of 2,919 requests about untouched gateways were refused during a block,** and none of 14,950 outside one. Those about absent ids are [known](bugs/n-deaths-near-a-wall-are-refused.md). But in one fleet that was half 0.6.1, seven lookups of running gateways across one healthy pair were refused, from 4 to 25 s into a one-way block beside a storm. Another mixed fleet had three such refusals, with a bridge.
- **659 of 93,131 requests were shed as overload.** 648 were at a center with a quarter of its budget, under a crowd, on cores that it shared with its whole fleet. The starved cores are the likely cause.
- A center that was cut off during a gateway's reload first gives the old name in a `stale` watch, and the new one 0.4 s later.
- A watch that says `synced` again, only since the hosts' mark has changed, can lack a gateway that joined half a second before.
- A client that shuts its sending side after the request mostly gets `retry`, as on 0.6.1.

## Random trials

The harness grew out of the customer's `random_trial`. Each agent is a process, in one network namespace for the trial. Leaves are behind the kernel's NAT, with a keep-alive of 10 s. Two of three centers have `--center`, and two feed a webhook and an MQTT broker.

- **Faults:** kills, stops and last gasps; returns with kept, old or empty disks, at old or new addresses; pauses, cuts and splits; blocks with one bridge or one pair, one way or both; 20% loss; NAT resets; the loss of one host or both; garbage pointers; storms, blackouts and mass rejoins; revocations and spares.
- **Clients:** lookups, ranges, streams, batches, watches, DNS, the command with one agent or three, pipelines and a crowd of feeders at a center, `find`, `why`, reloads, and retirements with their undoing. Targets are uneven, and favor what has just failed.
- **Fleets:** 24 trials with fresh seeds, 304,194 requests and 2,349 runs of agents. Five had half their starts on 0.6.1, and six had leaves. They used keys or certificates, and plain or field links.

| Promise | Checked | Broken |
|---|---|---|
| P1: what is returned ran there during the request, with its present profile | 1,367,844 | 3 old names, above |
| P1: an explicit answer by the deadline | 284,579 | 0 |
| P2, P6, P7: exact within 90 s, also after a mass rejoin or with no seed | 102 | 0 |
| P3: hops; neighbors | 32,010; 77 | 0 |
| P4: a calm fleet omits none; answers in 10 s | 24,571; 9,323 | 0 |
| P5: the budget on the wire, by sender, on plain links and but for centers and hosts | 661 | 0 |
| P6: no lookup loops | 161,169 | 0 |
| P8: not-found is earned; in a block; once marked, always marked | 303,144; 40,192; 23,096 | 0 |
| P9: others' trouble stops no answer | 17,869 | 24, above |
| L1: a found leaf answered during the request | 70,437 | Find 5 |
| L2: a running leaf is never denied unmarked; nor in the history | 12,848; 50 | 0; 3, find 4 |
| L3, L4: leaves that run or have lapsed get an answer | 4,170 | 0 |
| A synced watch is of the present; has the reloaded name | 170,235; 132,895 | 0 |
| The last decision stands, and a run ends a retirement | 318 | Finds 2 and 3 |
| A calm center lists exactly the dark, and its history adds up to that | 231 | 0 |
| Stored outages and returns happened at their dates | 12,618 | 0 |
| An outage of 10 s is stored, or in a gap | 2,766 | 0 |
| A consumer of the feed has every event | 154 | 0 |
| A cause from `why` is how the last joined run ended | 677 | 0 |
| A complete `find` has the living, and no dead one as up | 27,392 | 0 |
| A reload is taken in the same run | 266 | 0 |
| The exit code or HTTP code fits the answer | 253,362 | 0 |

As P8 allows, 44,837 denials were excused by an outage of the gateway or of the origin. One retirement was listed again beyond a partition, as [the manual](../docs/record.md#when-decisions-disagree) allows.

## Scripted checks

| Promise | What was played | Result |
|---|---|---|
| A center answers as any agent does | 98 odd or bad requests, first or second on a connection, at a center, one with TLS, a plain agent and 0.6.1 | All agreed |
| Each pipelined answer is its own request's | Up to 400 at once in odd pieces, with good, bad and narrow tokens, on 60 connections while a third of the fleet dies and returns | 0 wrong of 559,095. Over a quarter were `retry` |
| Clients cannot wedge a center | 5,000 connections, abandoned pipelines, clients that never read, a withdrawn token, a pause and a clean stop | Held. It peaked at 138 MiB |
| Pages that are asked for at once give the true list | The command, the Go client and HTTP, while sites of 45 die or move, and a center restarts or is cut off | 0 wrong of 210 listings |
| The file `checked` changes no answer | 18 restarts, twice: torn, foreign, huge or old files; revocations, a spare, moves and a new authority meanwhile; 0.6.1 and back | 0 wrong of 33,427 lookups and 1,542 lists |
| Dates of certificates are ignored | An own CA whose certificates expire during the run, and a revocation by serial | Held |
| `why` names the last run's end, or nothing | 72 gateways and leaves end twice in a row, while the center is paused, restarted or cut off | 0 wrong of 648 |
| A reload takes all or nothing, with no outage | Twelve in a row, nine kinds of bad file, a fade, and renewals with `revoke --replaced` | Find 1 |

## Checking the checker

39 lies were planted in one record of leaves, and 38 in one of members. All were caught. Three of them were missed at first, since they had been planted where no rule applies. One lie each was also caught by the scripts for the center's HTTP, pages, `checked` and reloads.

The checker was changed where it asked more than the manual promises:

- A watcher of 0.6.1 keeps an old profile, and any watch may be 5 s late with a new one.
- An outage list is not complete while a leaf is dark and no site is sure.
- Find 5, and the two smaller ones about watches, are no longer counted as broken.

## What is left

- Find 3, and the refusals across a pair in a mixed fleet.
- The harness is throwaway code, and is not in the project. [`verify`](../verify/README.md) lacks its pipelines, reloads and `why`.
- Not tried: slow or narrow links, twins, steps of the clock, torn writes other than `checked`, the status page, data plans and L5, and anything over ten minutes.
