# Senders hold back

Figures are single simulated runs with attempts of 3 s, and are model-labelled. Luck alone moves one by a third, and by more behind a block.
[One patch](patches/holding-back-trials.patch), on 2675b1f5, has a switch for most rows: `X=beat,stand` in the environment.

## The problem

`storm-random` gave up more than release 0.6.1, a lone bridge left a third of its ranges late, and `firewall` refused 1 range in 50.
A scratch build logged each message, and noted for each attempt that ran out whether it lacked the living, the dead, or only its last calls.

| Trace | What it showed |
|---|---|
| `storm-random` at 1,000, seed 1 | Over four in five of the attempts that ran out at a collector lacked a dead member. From 4 to 16 s after a death, its keepers mostly waited on "a bridge reaches its hole", though there was no block. Two thirds of a narrow downlink's load was repair |
| The same at 300, seed 1 | A narrow member got 65 calls a second and answered 17. With a hundredth of the load, 11 ranges on damaged feeders still gave up, of 126 requests |
| Seed 207 | A narrow gateway's answers waited 2 s in its own lane, whose depth allows for the whole budget while repair takes three quarters |
| `storm-weather` | 1,765 attempts at collectors lacked only the dead, and 76 only the living. No change here can help that |
| A lone bridge | Keepers sent it 550 calls a second to relay, and it was offered 1,000 kbit/s of repair to relay |
| `firewall` | One busy moment of a center made it a full way for as long as a tie is remembered. Origins then dropped their own questions to the rosters |

So it is no one collapse. We first guessed at false ties, but with ties switched off the run was the same: those messages were holds.

## Weak gateways

**A call stands.** A weak gateway repeats its word to all keepers and collectors that asked for that, about three times a second, and they stop calling.
A word then meets only the loss of the way out, and the load grows with neither the crowd nor the loss.
P1 needs two guards. A repeat's stamp grows by fifteen sixteenths of the time for which its call has stood, so it is never dated too late. And no query has just proved its address, so its first receiver checks that it has left from there.

These are give-ups in the first 45 to 50 s of `storm-random` at 300.

| | Seed 207 | 201 | 6 | 1 |
|---|---|---|---|---|
| Before | 1,681 | 1,508 | 639, in 55 s | 2,257 |
| A collector asks on a beat (`beat`) | | | 382, in 55 s | |
| That, and calls stand (`stand`, `join`), through couriers without loss (`dry`) | 1,469 | 1,267 | 454 | 2,307 |
| No standing calls, but stale answers give way (`fresh`), and no second copy goes to a narrow link (`once`) | 1,592 | 1,064 | 402 | 2,198 |
| **All of those** | 578 | 1,210 | 365 | 1,992 |
| All, with the changes for bridges | 298 | 1,158 | 367 | |
| Without `beat` | 483 | 1,388 | 350 | |
| Without `join`, by which a member sends all ranges to a collector while a call stands | 406 | 1,330 | 459 | |
| With `one`, by which a narrow member in a storm always does. **Not kept** | 443 | 1,436 | 355 | |

Standing calls and `fresh` pay only together: repeats that wait in a lane are as stale as any answer.

An origin's overdue lookups of one id now share a search, as [an earlier patch](crowds-in-weather.md) had it. That took seed 201 from 1,065 to 817, and seed 3 from 1,160 to 582. Sharing only on a lossy and busy link gave 1,154 and 908.

A delegate now sends the addresses for the last calls as soon as it has them (`addr`). In the phase `mixed`, attempts that lacked only those fell from 299 to 215 and from 86 to 54. Origins on full narrow links gain nothing, since they call twice.

## Blocks

These are late ranges, of about 630, in `BenchmarkFeeders`. Each row adds to those above.

| | `pair` 301 | `pair` 302 | `bridge` 301 | `bridge` 303 |
|---|---|---|---|---|
| Before | 38 | | 62 | |
| Keepers leave the crossing to origins that know a way, and spare a full way their calls (`mark`, `nocall`) | 16 | | 60 | |
| A full way has lookups wait before they begin (`admit`) | 20 | 51 | 24 | 143 |
| Ranges follow leads, and repair through a full way is rationed (`lead`, `ration`) | 17 | 27 | 18 | 45 |
| The end of a pair finds the other, and a way asks each side that is missed (`sides`, `near`) | 3 | 13 | 7 | 19 |
| Later builds, which should be no worse | | 11 to 35 | 4 to 32 | 27 to 71 |

A tie takes 7 to 14 s to prove, because denials rest on it. A word does not, so a keeper names the relay through which it hears a neighbor, and the first range crosses after about 3 s.
[Guessing ways](crossing.md) had failed because every gateway used its own relays for all its searches. A lead serves only the range that met it.

On `bridge`, seeds 301 to 304, no ration left 407 ranges late, a ration on a mostly full way 181, and one on a way that stays full 150. We took the last.
A ration on any way that had once been full tripled the traffic of `firewall`, since a center's edges failed.

In `firewall` at 300, seed 11, the first 65 s gave up 25 requests and now 1. A way is full only while most datagrams say so, and an origin that strangers cannot reach waits for no collector.

Lookups were first shared whenever they were overdue, which cost 2% of the attempts on long, clean paths. They now also need a weak link or a pending verdict, and seeds 201, 207 and 3 then gave up 926, 416 and 370.
A collector on a slow link asks for no repeats: a feeder's flooded it, and 347 of 480 attempts were refused.

## Result

These are of 13662f3a. The scoreboard is at 1,000, on seed 1. "Parent" is the commit before these changes.

| Gave up | 0.6.1 | [Before](scoreboard-0.7.md) | Parent | Now |
|---|---|---|---|---|
| `storm-random` | 4,238 | 5,285 | | 5,037; 4,484 in a draft |
| `storm-weather` | 131 | 138 | 155 | 164 |
| `mixed-storm` | 60 | 59 | | 54 |
| `fades` | 82 | 24 | 155 | 57 |
| `sites` | 81 | 34 | | 40 |
| `cuts` | 13 | 20 | 21 | **46**, which was not traced |

No storm had a false denial, and `bridges`, `ties` and `walls` denied as often as 0.6.1. The saved case `bridge-with-a-small-budget` has a refusal in 2 of 12 replays, against 8 on the parent and none on 0.6.1.

| `BenchmarkFeeders`, seeds 301 to 304 | Late ranges | Late lookups |
|---|---|---|
| `pair` | 17 of 2,560; [before](crossing.md), 117 | 56; before, 107 |
| `bridge` | 190 of 2,560, of which 126 on one seed; before, 828 | 382; before, 897 |
| `churn` | 195 of 696, nearly all for want of a denial | 24 |
| `mixed` | 71 of 991 | 2 |

At 1,000, on the one fresh seed 720901, `firewall` gave up 22 of 76,533 requests and broke P9 three times. `backhaul` gave up 175 of 70,037 and `bad-rollout` 70 of 78,370, and both kept every promise.

## What is left

- The dead. Most give-ups in every storm wait for a verdict, a hold or a hole.
- A range that begins in a block's first 3 s can still be late, mostly if its feeder also draws a crowd. Until the tie stands, the ferry gets only what repair leaves at the ways, and a crossing takes up to 2 s. Letting it go first there might delay the proof.
- A lone bridge is still offered 120 to 140% of its downlink, most of it repair, and its ways may be named later than before: after 9 to over 17 s, against 6.5 and 9 in two earlier runs. That was not traced. Lookups follow no lead, so those of the first seconds are late.
- An origin on a full narrow link makes two last calls in turn, which take most of an attempt. Each delegate names another seven of the silent, so a retry calls again.
- The three refusals of `firewall` at 1,000 were not traced, and its waits for absent ids were not measured again.
- A gateway in weather picks first hops and keepers that are in weather too, which alone can take 3 s.
- `TestADistrictThatGetsOneLinkBackBesideAnotherTieIsNotDenied` passes by its seeds: of 32, one had a denial before these changes, and two in a build with the stricter ration.
