# The independent check still fails at 1,000

Status: open. [A later page](../check-refusals.md) sorts the refusals of 0.7 by cause.

## Found by
The independent check, `make verify SEED=2498108` at 4ed976c, with nothing beside it. It was run once.

## How it showed
There were 213 violations. None was a wrong gateway or an unexcused denial, and every repair took under 22 s.

| Phase | Violations |
|---|---|
| Poor links | 1 refusal for 10 s |
| Trouble | 115 refusals, and 8 commands with two agents that got no answer |
| Mixed links | 49 refusals, all of one feeder. 30 s after the last fault, 12 watches were stale or marked, and 28 times a running gateway was `suspect`, 23 times one of that feeder |

A second run of that seed, at aa52e5b and alone, was worse: 355 violations, again with no wrong gateway or unexcused denial. It is not traced.

| Kind | Violations |
|---|---|
| Refusals, nearly all in the phase of trouble | 280, and 21 with two agents |
| Answers past their deadline | 16 |
| Mixed links | 1 refusal. 6 times a synced watch had a gateway up 5 s after it went, and 31 times one was wrong or stale 30 s after the last fault |

The check judged the machine too loaded for the timing of 6 of them. The benchmark's `mixed-storm` also [breaks P9 in each of three runs](../results-0.5.md).

A fresh seed, 8288720, was run once and alone at 7ecb731. It had 365 violations, with no wrong gateway or unexcused denial: 320 refusals, 15 more with two agents, 13 late answers (12 on a loaded machine), and 17 watches that were stale or marked after 30 calm seconds.
306 of the refusals began between 160 and 200 s. They include lookups of running gateways all over the fleet, which the causes below do not explain. That run is not traced.

On other seeds, 0.4.0 had [26 and 339](../results-0.4.md#the-independent-check), of which 14 and none were in the phase of trouble.

## Cause
The phase of trouble was traced at 300 gateways, by logging the parts of each verdict. No wall stood at the verdicts that were read. Three waits of [K3's fix](k03-one-slow-way-left.md) add up:

| Wait | A verdict takes |
|---|---|
| The dead gateway had a neighbor with a round trip of 3 s. A call, a fade and a call are waited for | 10.7 s, against 7.5 s for that wait in 0.4.0 |
| Such a gateway was within two hops of an accuser, as it is of most. A second suspect added a fade | 10.7 to 13.3 s |
| Word that the dead gateway needed a relay begins the trials anew | Up to 15 s, and 26 s with a second trial |

The phase of mixed links had [a cause of its own](n-narrowed-link-keeps-its-rate.md), and [its watches had others](n-watch-suspects-the-living.md).

## Fix
In part, for the second row. Another's slow neighbor counts as a round trip of 1 s once the suspect has spoken 15 s after that word came, since the suspect would have named it too.
In a large fleet, the second fade is waited out only if another suspect has come back, or still may.
With the phases of cut links and trouble alone, at 300 gateways, one run each had 36 refusals before and 24 after. Most are of one feeder with several faults. The first and third rows stay, since denials rest on them.

## Cost
None so far.

## Tried in vain
Ending word of a relayed suspect after a fade of silence took one simulated crash of 16 from 10.2 to 7.7 s. It was reverted: that is too little to shorten a wait for.

The simulator plays the phase of trouble too, and shows the first row to be the main cause: half of the dead are denied after 11.1 s, since they had a neighbor with a round trip of 3 s. The rest mostly take 7.3 s, which holds a feeder with several deaths for over 10 s.
[A patch](../patches/n-independent-check-fails.patch) has two ways to shorten that, behind switches. Both denied a living gateway, so neither is merged.

| | Late lookups and ranges, of 5,953 in 7 seeds at 500 | Median wait for the dead | Denials in 150 replays of `wait-covers-one-call-through-a-very-slow-way` |
|---|---|---|---|
| As it is | 468, 232 | 11.1 s | 0 |
| Wait for a fade and one call through a witness of over 1 s (`d`) | 497, 245 | 9.3 s | 2 |
| And count only the suspect's own slow witnesses (`abcd`) | 155, 142 | 9.2 s | 3 |

With the patch, one relay between three pairs of singly blocked gateways raised word of a wall that reached 487 of the 500, and held every denial. Without it, none did in those seeds.
Not tried: the slow witness could report that its own tries have failed, so that the wait ends on evidence after about 9 s.

## The phase of trouble, traced again
The simulator played it at 400 gateways on five seeds, and each second we noted what kept every gateway from denying each of the dead.

| Build | Late requests, of 3,096 |
|---|---|
| With disputes | 325 |
| With pleas in their place | 133 |
| A distant witness gives no stale word, and its view drops the dead sooner | 50 |
| A distant bridge names none that it doubts, and a hole needs two who have lost a gateway | 21 |

A witness with a round trip of 3 s used to vouch for a suspect by an echo from before the accusation. That passed for a block, and made trials of 26 s. It had such an echo only by chance, so P8 could not rest on it.
Four saved cases of slow ways were replayed 80 to 100 times each: three denied nobody, and one denied in 5 runs against 3 with the word, on a build of pleas that was unfinished. With disputes it denied in none of 150 either way.

All that are still late had a neighbor with a round trip of 2.2 or 3 s. At 3 s their verdicts come after 8.3 s, which P8 needs, so anything more passes 10 s.
In about half, the distant neighbor's new view waits for an echo, and the keeper has only just gained the id. In the rest, a veto for a blocked gateway nearby still names the dead.
Not tried: sending a view without waiting for that echo, or passing such a query on to one of the many who have their own verdict.

## At 200, on five cores
Seed 418207 was run once, on a machine that other work kept busy. It had 33 violations, with no wrong gateway or unexcused denial. Repair after garbage took 10 s, and the longest 24 s.

| Violations | Cause |
|---|---|
| 17 late answers, in the partition and the garbage | The cores were full. Not traced further |
| 9 refusals in the phase of trouble | Not traced. They look like those above |
| 6 refusals about one gateway, which crashed and was back at a new address at once | In the simulator, a distant neighbor took the new run's calls for word of the old, and overruled the verdict. That is fixed, and it is found after 14.5 s in place of over 20. The rest is the verdict, and then that neighbor's round trips |
| 1 watch that was stale 30 s after the mixed links' storm | Its gateway had just returned, and was synced 5 s later. Not traced |

An earlier build at 300, seed 730114, shared its cores with a test suite. It had 912 late answers and 23 other violations, again none of them a wrong answer.

## After the heal, and on mixed links
Seed 8428212 had 61 violations there. [They were traced](../checks-own-network.md) to two faults of the check's own router, a stall of the check that is not explained, and last calls that went on too long.

## With the check's own load in the simulator
These are late requests in seven seeds at 300 gateways. One build's sum varies by about a fifth.

| Phase | Before | After | Cause |
|---|---|---|---|
| Mixed links | 579 | 75 | [The jam as links narrow](n-feeder-that-narrows-jams.md), and [its false block](n-full-links-prove-a-block.md). With the links narrowed 25 s before the storm, the storm had hardly any |
| Trouble | 290 | 215 | Nine in ten waited for word through a slow bridge. That was 15 s beside a singly blocked gateway, which is fixed. It is still 7.5 s for every death, while any two have fallen silent beside a round trip of 3 s |

So a quicker view or another keeper would not help in the phase of trouble: every neighbor of the dead has its verdict, and waits all the same. Neither was built.
The check's agents lack [the kernel settings](r051-lossy-death-without-kernel-settings.md). In the simulator, that took the mixed links from 146 to 258.
[The district](n-busy-bridge-refuses-ranges.md) has its own page.

## What is left in the phase of trouble
[A wait that stuck](n-long-wait-for-a-bridge-sticks.md) caused about two fifths of the late requests. Most of the rest are ranges of a feeder with two troubles in a row: a death beside a round trip of 3 s, whose verdict takes 8.3 s, and another death or a flapping link.
No quicker view or other keeper can mend that, only a shorter trial, and each of those has denied the living.
In some seeds, singly blocked gateways also prove a tie that is not there, which holds the dead for as long as it stands. That is not traced.

Tried in vain: not extending the wait for a slow proof where the only word came in a veto left 99 late requests against 97.

On mixed links, most are of a narrow gateway that stated its full queue as loss and then died, [which takes 15 s without the kernel settings](r051-lossy-death-without-kernel-settings.md).

## Test
That command, which is expected to fail. So is `TestTroubleOfSingleGatewaysHoldsUpFewAnswers`. The part that is fixed has `TestADistantGatewayDoesNotHoldUpAnswersAboutThoseItIsNoWayTo` and `detector/sight_test.go`.

**Worse since vetoes by name.** At 1,000 gateways `mixed-storm` gives up 1,409 requests with 122 violations, against 351 and 1.2 on 0.5.0. [The scoreboard's page](../scoreboard.md#the-first-merged-batch) has the builds between.
