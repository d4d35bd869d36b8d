# The second independent check of 0.7.0

A model that wrote none of this release tested real agents after [the keeper](recorder.md#the-keeper) took over all storing. It used b156539a, and at the end 274b35fc, beside 0.6.1 (b19cef47). "The earlier build" is one from before the keeper.
It had three cores of a very busy machine for 40 minutes. Fleets had 12 to 36 agents, but for some of the customer's scripts. Leaves were [tried apart](leaves-first-trial.md).

It found two regressions, and no wrong lookup or range. Nothing was fixed here.

## A storm undoes a confirmed retirement

Trial A listed a retired gateway again, with `order_unknown`. Its center had been cut off alone, which hid how little that needs:

1. 6 of 20 gateways lose power. There is no partition.
2. 4 or 5 s later, a gateway and its neighbor do.
3. 7 or 8 s later, that gateway is retired, with exit 0.
4. The neighbor returns.

| Build | Runs in which the retirement was undone |
|---|---|
| 0.6.1 | 0 of 2 |
| The earlier build | 0 of 2 |
| b156539a | 3 of 3 |
| 274b35fc | 1 of 1 |

It stood in one run each with no storm, with a storm of four and last gasps, and with a retirement 20 s after a storm of four. [Its page](bugs/n-storm-casts-doubt-on-a-retirement.md) has the cause.

## A crowd joins a fleet with revocations too slowly

The customer's `crowd-cannot-join-a-fleet-with-revocations` starts 300 gateways at once, in a fleet that has revoked 1,000 certificates. These runs had three cores.

| Build | Joined | After | Processor time |
|---|---|---|---|
| The earlier build | 300 | 49 s | 80 s |
| 274b35fc, beside other scripts | 116 | 128 s | 177 s |
| 274b35fc | 116 | 111 s | 178 s |

Those that were left out warned `isolated` and `short_of_cpu`, though most that were looked at had all revocations. b156539a failed too, on a crowded core.
The first guess was a starved machine. But the earlier build let all in for under half of the processor time. It ran only once.

A later bisection, also on three cores, found the likely cause. Every revoked id now takes three signed entries, where a bulk took one, and each joiner fetches and checks them all.

| Build | Revoked ids | All 300 had joined after |
|---|---|---|
| 5082ba57 and cf95774c, with one entry an id | 1,000 | 37 s each |
| b2cc21b2, with three | 1,000 | 98 s |
| c1b7beb4, with three | 333 | 47 s |

So that is the price of letting any copy of the authority revoke. One signature for an id's three entries would have taken most of it back, but 0.6.1 must be able to check each entry.

Later runs had three cores of a very busy machine. Each is one run, but for the third row.

| Build | All 300 had joined after | Processor time |
|---|---|---|
| Each signature is checked once in a process | 108 s | 156 s |
| The same, while it was profiled | Never: 111 after 122 s | 186 s |
| And a newcomer reviews its table once a second, and saves it when the fetch ends (two runs) | 79 and 80 s | 83 and 79 s |
| 0.6.1 | 59 s | 82 s |

Signatures were the wrong guess. The profile had half of the time in reading and saving the whole table after each excerpt.
What remains is bytes. A newcomer fetches three entries for each revoked id, about 225 kB here, and a gateway gives callers at most 60 kB a second.

## Records under faults and load

These are the customer's `random_trial` and its checker. One of the three centers had `--center`. They had 71,110 requests and 443 runs of agents, with power cuts and with old and empty disks.

| Trial | Seed | Agents | Rounds | Broken |
|---|---|---|---|---|
| A | 80411 | 36 with certificates | decisions, black, records | The retirement above |
| F | 80412 | 36 with certificates, on field links | keys, spares, strict | None |
| K | 80413 | 30 with a fleet key | decisions, wipe, decisions | None |
| M | 80414 | 30 with certificates. All but one center take either release at each start | keys, spares, records | 96 stored events read differently |
| G | 80415 | 36 with certificates, on field links, of 274b35fc | mixed, records | None |

In M the only difference was the field `outage`, which 0.6.1 does not serve.
The checker also flagged the agent with `--center` for passing the default budget, as that flag lets it. It sent at most 373 of its 4,096 datagrams in 100 ms. No other agent passed the budget, which is not measured on field links.

| Promise | Checked | Broken |
|---|---|---|
| What is returned ran there | 244,386 | 0 |
| Not-found is earned | 118,332 | 0 |
| Others' trouble stops no answer | 4,658 | 0 |
| The last decision stands, and a run ends a retirement | 76 | 1, above |

`random_returns` 80441 had 0 wrong of 14.

## Rolling to 0.6.1 and back, and revoking

| Run | Result |
|---|---|
| Random decisions at three centers of 20, on either release and on both sides of partitions. Right after exit 0 the center lost its disk or changed release, or all lost power. Seed 80422 had a fleet key, and 80423 certificates | 55 decisions exited 0, and 2 exited 3 as taken. There were 3 revocations, and 16 rolls of the whole fleet. All 213 comparisons of a center's lists with the truth held. No gateway lacked a revocation, and 0.6.1 always started. |
| 2,048 ids of an inventory, retired and unretired in overlapping ranges for 16 rounds. Between those came empty disks, a rollback of all, and an upgrade | All 12 agents had exactly the right list at each of 6 checks. |
| A disk that has missed an undoing under 0.6.1, and returns after an upgrade, more decisions and one or two blackouts | The retirement stood in all 3 runs. The guess had been that its names of undoings would have a gap. |
| A running gateway is revoked. The change of the group key meets a blackout, a partition, old or empty disks, gateways that were off, a rollout, or the thief's restart from an old disk. Seed 80451, and 80452 with half on 0.6.1 | In all 14 rounds the fleet was exact within 49 s of the fault's end, with one key that no revoked gateway had. None of those was found, or found anybody. |

A first run with seed 80421 was stopped, since its script looked for revocations by id, which the list does not have. No lies were planted for these four checks.

## The customer's scripts

All 186 ran on b156539a, up to a dozen on a core. 166 passed at once. Many of those made fewer requests than on a free machine. No controls were run.

| Scripts | Exit | Verdict |
|---|---|---|
| `package-scripts-trip` | 1 | New with b2962afc. `postinst` copies a template from `/usr/share`, which the package has and the script's scratch root lacks. A copy that adds it passes. `postinst` has since learned to do without, and the script passes. |
| `upgrade-brings-an-ended-retirement-back` | 2 | Its one upgraded center has only neighbors of 0.6.1, which [confirm no decision](confirming.md). So `--retire` exits 3 as taken, as on the earlier build. A copy that accepts that passes. |
| `heal-after-a-missed-key-takes-minutes` | 2 | Rows of one agent confirm no revocation, as in [the first check](check-0.7-first.md#the-customers-scripts). |
| The three `rollback-*` | 1 | As in the first check. They were written for 0.5.0. |
| `history-of-long-names-passes-100-mb` | 1 | The limit is [200 MB now](bugs/n-long-profiles-lost-from-the-history.md). It gave 168 MB, and 169 on the earlier build. |
| `twins-across-a-cut-unmarked`, `pause-locks-pictures-and-metrics`, and five that exited 2 | 1, 2 | Starved: each passed with more of a core. |
| `dns-refusals-are-in-no-metric` | 2 | It could not overload the agent, nor one of the earlier build. |
| `pause-beside-storm-holds-feeder` | 1 | It failed twice on crowded cores, with 20 of 25 and 56 of 139 ranges refused. With more room it passed on 274b35fc and on the earlier build. b156539a was not tried so. |
| `crowded-far-feeder-refused` | 1 | 37 of 2,500 were refused on a crowded core. With more room none was, on 274b35fc. |
| `crowd-cannot-join-a-fleet-with-revocations` | 1 | [A regression](#a-crowd-joins-a-fleet-with-revocations-too-slowly). |
| `crowd-with-own-ca-never-gets-the-key` | 1 | No verdict. 501 of 600 joined in 133 s on a crowded core, and it was not repeated. It may have the same cause. |
| `packages-differ-by-temp-file-system` | None | Stopped after 500 s on a crowded core, and not repeated. |

13 scripts about districts, bridges, blocks and marks ran again on 274b35fc, and all passed.

## What is left

- A newcomer still fetches three times the bytes for each revoked id.
- Run the scripts that have no verdict above on a free machine.
- Not tried: steps of the clock, writes that a power cut tears, rounds of many minutes, and a change of authority beyond the customer's scripts. A power cut here was a killed process.
