# The last check of 0.6.0

A model that wrote none of the code held real agents to the brief and the manual. It came after [an earlier check](independent-check-0.6.md), and aimed at what had changed since.

## Verdict

**The check is not clean.** Commit 75385b86 had 29 runs with 126,889 requests. The core changed afterwards, in 4278bc04 and 60c158dd, which took out pledges. That code was not checked.

- No answer gave a wrong gateway, address or profile. No retirement, revocation or event was lost.
- **Running gateways were denied 1545 times with no excuse,** all [across a block with one way through](bugs/n-slow-bridge-is-heard-too-late.md), and most with no mark. That bug is open. In onelink 30, one run of 0.5.0 denied nobody.
- **4,268 requests gave up** after 10 s. Of those, 4,129 crossed a block, or had an origin or target that was weak, faulty or not yet joined. Another 130 were about the dead.

## The promises

| Promise | How it was checked |
|---|---|
| P1: found is true | Every gateway in a lookup, batch, range or stream ran at that address during the request. Each run has its own name and tag, so an old profile shows too |
| P1: deadlines | Answers over 0.5 s late were counted |
| P2, P7: repair and heals | Within 90 s of the last fault, neighbors and their addresses equal the check's own SKIP+ |
| P3: hops | At most 3·log₂ n in every answer |
| P4: a calm fleet answers | Nothing gives up 30 s after the last fault. Most runs go on for 6 s beyond that, and some end sooner |
| P8: not-found is earned | Every not-found, omission and `down` of a running, acknowledged gateway is a denial. It is *excused* during, and for 30 s after, that gateway's own long silence or move, or a cut. A side of a quarter or less must mark it |
| P9: trouble stays local | Give-ups are sorted by whether a fault names their origin or target |
| Streams | Each line is judged at its own time. `complete` leaves nobody waiting |
| Watches | `up` is true, a synced list is not wrong for 27 s, and each watch ends synced and right |
| `silent_ms` | It is no longer than the gateway has been dead, unless a cut came between |
| Certificates | A revoked gateway is not found 15 s later, or 30 s after a heal. Its spare joins, and nobody else is shut out |
| The register | Two control centers list exactly the dark and the retired, after cuts, crashes, restores and black starts |
| The history | Events never change, add up to the outage list, and hold every outage of 12 s or a gap. A cursor fails only after a restore. A webhook gets the same list, with no number skipped |

Not checked: P5's budget, P6, planted garbage, P3's cap on neighbors, memory, DNS, MQTT, tokens, wrong clocks, ARP, and clients of several agents.

## Method

Agents ran on the loopback of a network namespace, on three cores, about five fleets at once. Those cores were often nearly full. Each link had 20 ms of delay, 0.5% loss and 1 Mbit/s, from the agent's fault hooks.
Weak links had 64 kbit/s behind a queue of 0.2 or 2 s, 15 or 29% loss, or up to 1.4 s of delay. Blocks were packet filters, and crashes and stalls were signals. A *mixed* fleet is about half 0.5.0.

Clients asked 10 to 60 times a second, in bursts, with three busy origins and half the requests about the place of the fault. That is one to six times the field load for each gateway. Four or more watches ran, or two standing pictures.

As a control, the judge was given a false account of one run. It reported 273 wrong finds, 256 wrong profiles and 323 denials.

| Scenes | Faults |
|---|---|
| bridge, bridge2, onset | A district behind one weak gateway, blocked one way or both. bridge2 adds restarts |
| wall, rollwall, joinwall, halfheal, twobridges, onelink | A healthy bridge: alone, in a rollout, with newcomers, after a full cut, beside one that dies, or as a single pair |
| lifeline, mesh | A gateway with one neighbor left, or random blocked pairs, beside crashes |
| stalls, freeze | Stalls of 1.35 s and short fades beside crashes, and groups frozen for up to 20 s |
| moves | New, swapped and reused addresses, and old or empty folders |
| cuts, storm, twice, dawn, darkdistrict, rollout, tiny | Partitions, storms, black starts, a district's return, upgrades and rollbacks, and fleets of under ten |
| centers, weakcenters | Random retirements, returns, backups and restores |
| revoke, migrate | Revocations across a cut, and the move from a key to certificates |
| rekey, radiokey, edgekey, radioback | Revocations beside weak links, which in radioback are away meanwhile |

## Findings

| Finding | Outcome |
|---|---|
| After revocations, a busy gateway on 64 kbit/s missed the new group key, and was denied for minutes | Fixed in b12f4740 |
| Weak gateways that had been away through a revocation took up to 47 s to return, and one was denied once acknowledged. A first fix made that far worse | Fixed in 2d849b48 and 9b0ddbb0 |
| `silent_ms` counted from an earlier death: 135 s for 5 s | Fixed. One answer in bridge2 13 still said 10 s for 2, of a gateway behind the block |
| [Denials behind a weak bridge or a single link](bugs/n-slow-bridge-is-heard-too-late.md) | Open |
| A bridge that had turned slow 12 s before had its own neighbor denied, in bridge2 4 | [K36](bugs/k36-bridge-denies-healthy-gateways.md). It did not show on 60ea3d99 |
| Requests across a healthy bridge give up, lookups too. The bridge shed over 200 a second with half its budget unused. With no streams 25 gave up, and 23 on 0.5.0 | Open, and taken for [the busy bridge](bugs/n-busy-bridge-refuses-ranges.md). Lookups alone do not show it in the simulator |
| `revoke` exits 0 at an agent that was cut off a second before | The revocation spread at the heal each time |

## Runs on 75385b86

Denials include those of watches.

| Scene and seed | Fleet | Agents | Requests | Gave up | Excused denials | Other denials | Notes |
|---|---|---|---|---|---|---|---|
| onelink 30 | key | 36 | 1,315 | 118 | 0 | **275** |  |
| bridge2 13 | key | 48 | 8,328 | 1,178 | 0 | **1059** | 1 `silent_ms` too long |
| centers 11 | key | 24 | 2,082 | 0 | 461 | 0 |  |
| cuts 11 | key | 48 | 7,625 | 266 | 2,014 | 0 |  |
| darkdistrict 24 | certs | 38 | 5,362 | 0 | 0 | 0 |  |
| dawn 21 | mixed | 36 | 4,343 | 21 | 0 | 0 |  |
| edgekey 19 | certs | 30 | 3,489 | 176 | 0 | 0 |  |
| freeze 2 | certs | 42 | 9,646 | 193 | 508 | 0 |  |
| halfheal 26 | mixed | 36 | 1,979 | 4 | 443 | 0 |  |
| joinwall 29 | mixed | 42 | 1,540 | 302 | 0 | 0 |  |
| lifeline 14 | key | 24 | 7,404 | 648 | 0 | 0 |  |
| mesh 23 | key | 36 | 3,749 | 77 | 0 | 0 |  |
| migrate 22 | mixed | 30 | 4,220 | 0 | 0 | 0 |  |
| moves 18 | key | 32 | 8,285 | 0 | 0 | 0 |  |
| onelink 30 | key | 36 | 1,386 | 119 | 0 | **207** |  |
| onset 2 | key | 36 | 7,610 | 169 | 0 | **4** |  |
| radioback 2 | certs | 36 | 2,311 | 287 | 315 | 0 |  |
| radiokey 1 | certs | 36 | 2,188 | 12 | 0 | 0 |  |
| rekey 11 | certs | 36 | 4,593 | 19 | 0 | 0 |  |
| revoke 12 | certs | 30 | 6,253 | 33 | 2,270 | 0 |  |
| rollout 20 | mixed | 36 | 4,973 | 0 | 0 | 0 |  |
| rollwall 28 | key | 36 | 1,687 | 357 | 0 | 0 |  |
| stalls 17 | key | 36 | 6,375 | 132 | 120 | 0 |  |
| storm 16 | key | 57 | 5,752 | 8 | 0 | 0 |  |
| tiny 25 | key | 4 | 5,435 | 0 | 0 | 0 |  |
| twice 31 | key | 36 | 3,280 | 0 | 0 | 0 |  |
| twobridges 27 | key | 36 | 2,066 | 26 | 0 | 0 |  |
| wall 4 | key | 36 | 1,108 | 77 | 0 | 0 |  |
| weakcenters 15 | mixed | 24 | 2,505 | 46 | 574 | 0 |  |

## Earlier runs

| Build | Scene and seed | Fleet | Agents | Requests | Gave up | Excused denials | Other denials | Notes |
|---|---|---|---|---|---|---|---|---|
| 5aeb6939 | bridge 1 | key | 36 | 7,194 | 633 | 0 | 0 |  |
| 5aeb6939 | bridge2 2 | key | 36 | 8,157 | 1,331 | 0 | 0 |  |
| 5aeb6939 | bridge2 3 | mixed | 36 | 5,954 | 945 | 0 | 0 | Give-ups include streams sent to 0.5.0 by mistake |
| 5aeb6939 | bridge2 4 | certs | 36 | 8,143 | 1,179 | 0 | **4** |  |
| 5aeb6939 | centers 2 | key | 24 | 2,261 | 2 | 724 | 0 | The judge took "retired: 0" for a retirement |
| 5aeb6939 | cuts 1 | key | 48 | 6,765 | 1 | 1,512 | 0 |  |
| 5aeb6939 | cuts 2 | mixed | 48 | 6,341 | 244 | 1,007 | 0 | Give-ups include streams sent to 0.5.0 by mistake |
| 5aeb6939 | darkdistrict 1 | certs | 38 | 5,029 | 2 | 0 | 0 |  |
| 5aeb6939 | darkdistrict 2 | key | 38 | 5,803 | 0 | 0 | 0 |  |
| 5aeb6939 | dawn 1 | key | 36 | 5,089 | 31 | 0 | 0 |  |
| 5aeb6939 | dawn 2 | certs | 36 | 4,400 | 36 | 0 | 0 |  |
| 5aeb6939 | edgekey 1 | certs | 30 | 4,252 | 354 | 0 | **187** | 78 gave up after 30 s of calm; not exact in 90 s |
| 5aeb6939 | edgekey 2 | key | 30 | 3,780 | 175 | 0 | 0 | Judged before stalls and 3 s links were allowed for |
| 5aeb6939 | freeze 1 | key | 42 | 11,067 | 944 | 1,525 | 0 |  |
| 5aeb6939 | halfheal 1 | key | 36 | 1,949 | 0 | 540 | 0 |  |
| 5aeb6939 | halfheal 2 | key | 36 | 2,015 | 50 | 448 | 0 |  |
| 5aeb6939 | joinwall 1 | key | 42 | 1,715 | 363 | 0 | 0 |  |
| 5aeb6939 | lifeline 1 | key | 24 | 7,879 | 1,028 | 0 | 0 |  |
| 5aeb6939 | lifeline 2 | key | 24 | 6,891 | 496 | 0 | 0 |  |
| 5aeb6939 | mesh 1 | key | 36 | 3,774 | 23 | 0 | 0 |  |
| 5aeb6939 | migrate 1 | mixed | 30 | 4,353 | 0 | 0 | 0 |  |
| 5aeb6939 | moves 1 | key | 30 | 7,573 | 0 | 0 | 0 |  |
| 5aeb6939 | moves 2 | certs | 30 | 8,609 | 0 | 0 | 0 |  |
| 5aeb6939 | moves 3 | mixed | 31 | 8,787 | 0 | 0 | 0 |  |
| 5aeb6939 | onelink 1 | key | 36 | 1,406 | 122 | 0 | 0 |  |
| 5aeb6939 | onelink 30 | key | 36 | 1,417 | 193 | 0 | **128** |  |
| 5aeb6939 | onelink 30 | 0.5.0 alone | 36 | 1,354 | 285 | 0 | 0 |  |
| 5aeb6939 | radiokey 1 | certs | 36 | 4,228 | 211 | 0 | **250** | 27 gave up after 30 s of calm; not exact in 90 s |
| 5aeb6939 | rekey 1 | certs | 36 | 4,028 | 705 | 0 | **110** |  |
| 5aeb6939 | revoke 1 | certs | 30 | 5,774 | 28 | 1,510 | 0 |  |
| 5aeb6939 | rollout 1 | mixed | 36 | 5,207 | 0 | 0 | 0 |  |
| 5aeb6939 | rollwall 2 | key | 36 | 1,914 | 312 | 0 | 0 | A watch was still stale 12 s after the block |
| 5aeb6939 | stalls 1 | key | 36 | 6,422 | 184 | 112 | 0 |  |
| 5aeb6939 | stalls 2 | mixed | 36 | 6,398 | 324 | 121 | 0 |  |
| 5aeb6939 | storm 1 | key | 57 | 4,729 | 14 | 0 | 0 |  |
| 5aeb6939 | twobridges 2 | key | 36 | 2,143 | 97 | 0 | 0 |  |
| 5aeb6939 | wall 0 | key | 36 | 1,102 | 26 | 0 | 0 |  |
| 5aeb6939 | wall 0 | 0.5.0 alone | 36 | 1,167 | 15 | 0 | 0 |  |
| 5aeb6939 | wall 4 | key | 36 | 1,162 | 96 | 0 | 0 |  |
| 5aeb6939 | wall 4 | key, no streams | 36 | 1,098 | 25 | 0 | 0 |  |
| 5aeb6939 | wall 4 | 0.5.0 alone | 36 | 943 | 23 | 0 | 0 |  |
| 5aeb6939 | weakcenters 3 | key | 24 | 2,563 | 10 | 50 | 0 |  |
| cb3db75e | centers 4 | mixed | 24 | 2,191 | 1 | 592 | 0 |  |
| cb3db75e | cuts 3 | certs | 48 | 7,872 | 156 | 1,120 | 0 |  |
| cb3db75e | edgekey 1 | certs | 30 | 3,267 | 240 | 0 | 0 |  |
| cb3db75e | freeze 2 | certs | 42 | 9,526 | 190 | 546 | 0 | `silent_ms` was 130 s too long |
| cb3db75e | lifeline 3 | certs | 24 | 7,617 | 454 | 0 | 0 |  |
| cb3db75e | lifeline 4 | mixed | 24 | 6,988 | 365 | 0 | 0 |  |
| cb3db75e | onset 1 | certs | 36 | 7,232 | 161 | 0 | **7** |  |
| cb3db75e | onset 2 | key | 36 | 7,428 | 177 | 0 | **7** |  |
| cb3db75e | onset 3 | key | 36 | 7,973 | 172 | 0 | **10** |  |
| cb3db75e | radioback 1 | certs | 36 | 2,542 | 211 | 545 | 0 | 3 gave up after 30 s of calm |
| cb3db75e | radioback 1 | key | 36 | 2,564 | 128 | 432 | 0 |  |
| cb3db75e | radioback 2 | certs | 36 | 2,321 | 404 | 384 | **8** | 1 gave up after 30 s of calm; 2 watches not right at the end |
| cb3db75e | radioback 3 | certs | 36 | 2,391 | 235 | 454 | 0 |  |
| cb3db75e | radiokey 2 | certs | 36 | 2,404 | 0 | 0 | 0 |  |
| cb3db75e | rekey 1 | certs | 36 | 4,217 | 432 | 0 | 0 |  |
| cb3db75e | revoke 2 | certs | 30 | 6,563 | 4 | 3,135 | 0 |  |
| cb3db75e | rollwall 3 | mixed | 36 | 1,942 | 67 | 0 | 0 |  |
| cb3db75e | stalls 3 | certs | 36 | 6,462 | 264 | 53 | 0 |  |
| cb3db75e | stalls 3 | key | 36 | 6,462 | 209 | 41 | 0 |  |
| cb3db75e | storm 2 | certs | 57 | 5,503 | 0 | 0 | 0 |  |
| cb3db75e | storm 3 | mixed | 57 | 4,244 | 63 | 0 | 0 |  |
| cb3db75e | tiny 1 | key | 4 | 4,628 | 1 | 0 | 0 |  |
| cb3db75e | tiny 4 | certs | 7 | 4,554 | 0 | 0 | 0 |  |
| cb3db75e | tiny 9 | mixed | 6 | 4,627 | 5 | 0 | 0 |  |
| cb3db75e | twice 1 | key | 36 | 3,104 | 0 | 0 | 0 |  |
| cb3db75e | twice 2 | key | 36 | 3,262 | 0 | 0 | 0 |  |
| 70009cd0 | onset 1 | certs | 36 | 7,965 | 169 | 0 | **4** |  |
| 70009cd0 | onset 2 | key | 36 | 7,802 | 181 | 0 | **22** |  |
| 272014d1 | radioback 2 | certs | 36 | 2,524 | 414 | 362 | 0 | 34 gave up after 30 s of calm; 2 watches not right at the end |
| 272014d1 | radioback 3 | certs | 36 | 2,346 | 245 | 451 | **3** | 19 gave up after 30 s of calm; 3 watches not right at the end |
| 660658e8 | radioback 1 | certs | 36 | 3,043 | 267 | 443 | 0 | 40 gave up after 30 s of calm; 1 watches not right at the end |
| 660658e8 | radioback 2 | certs | 36 | 3,522 | 473 | 336 | **78** | 114 gave up after 30 s of calm; not exact in 90 s; 2 watches not right at the end |
| 660658e8 | radioback 3 | certs | 36 | 3,468 | 414 | 416 | **74** | 140 gave up after 30 s of calm; not exact in 90 s; 3 watches not right at the end |
| 2d849b48 | centers 5 | certs | 24 | 1,929 | 0 | 337 | 0 | 13 `silent_ms` too long |
| 2d849b48 | edgekey 3 | certs | 30 | 3,175 | 122 | 0 | 0 |  |
| 2d849b48 | radioback 1 | certs | 36 | 2,531 | 187 | 454 | 0 |  |
| 2d849b48 | radioback 2 | certs | 36 | 2,465 | 293 | 310 | 0 |  |
| 2d849b48 | radioback 3 | certs | 36 | 2,419 | 186 | 414 | 0 | 2 gave up after 30 s of calm |
| 2d849b48 | radioback 4 | certs | 36 | 2,487 | 213 | 454 | 0 |  |
| 2d849b48 | radioback 5 | certs | 36 | 2,379 | 146 | 451 | 0 |  |
| 2d849b48 | radiokey 3 | certs | 36 | 2,212 | 0 | 0 | 0 |  |
| 2d849b48 | rekey 2 | certs | 36 | 4,933 | 78 | 0 | 0 |  |
| 2d849b48 | revoke 3 | certs | 30 | 4,820 | 3 | 925 | 0 | 30 `silent_ms` too long |
| 9b0ddbb0 | darkdistrict 3 | certs | 38 | 5,235 | 0 | 0 | 0 |  |
| 9b0ddbb0 | edgekey 1 | certs | 30 | 2,864 | 232 | 0 | 0 |  |
| 9b0ddbb0 | migrate 2 | mixed | 30 | 4,061 | 3 | 0 | 0 |  |
| 9b0ddbb0 | radioback 2 | certs | 36 | 1,784 | 181 | 264 | 0 |  |
| 9b0ddbb0 | radioback 3 | certs | 36 | 1,777 | 99 | 302 | 0 |  |
| 9b0ddbb0 | radioback 6 | certs | 36 | 1,727 | 186 | 276 | 0 |  |
| 9b0ddbb0 | radiokey 1 | certs | 36 | 1,990 | 0 | 0 | 0 |  |
| 9b0ddbb0 | rekey 1 | certs | 36 | 3,393 | 51 | 0 | 0 |  |
| 60ea3d99 | bridge2 4 | certs | 36 | 7,963 | 1,122 | 0 | 0 |  |
| 60ea3d99 | centers 5 | certs | 24 | 1,912 | 0 | 342 | 0 |  |
| 60ea3d99 | cuts 4 | key | 48 | 7,714 | 51 | 1,793 | 0 |  |
| 60ea3d99 | freeze 2 | certs | 42 | 9,381 | 198 | 522 | 0 |  |

Three more runs had mistakes in the script. One of centers never began, and one of wall sent streams to 0.5.0. The first of stalls 3 had 16 denials of agents whose turns lasted 20 ms.
That is less than the link's delay, which runs inside the agent, so they probably sent nothing. With no delay on those agents, the two runs above had none.
