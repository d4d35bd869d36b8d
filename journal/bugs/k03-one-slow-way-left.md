# A blocked gateway with one slow way left was denied

Status: open. If a narrow only way fades just as all of the gateway's other neighbors stop, 0.6.1 denied it in 6 replays of 80. That is now 2 of 2,500. A fade and then loss on that way is [a limit](n-two-faults-of-the-only-way.md).

**Found by** the fault search (`--vary lifelines`, 10 to 13 runs in 2,000). A model traced it, and wrote the first form of the fix.

**How it showed.** A gateway was blocked from all but one slow neighbor. Its other neighbors reached a verdict before word of it came, and denied it.

| Cause | Fix |
|---|---|
| A large fleet waited for one call through a slow witness, which a fade or a loss could take | The long waits of small fleets apply wherever a slow link, a block or a relay is within two hops. They are [narrower](n-independent-check-fails.md) where the suspect has had time to name its slowest neighbor |
| One accuser's word of the slowest witness was a sweep old, and the others adopted its verdict | A gateway tells its neighbors at once of a slower witness |
| A witness on 64 kbit/s with a short round trip counted as quick | It counts as slow |
| Other accusers' word that the suspect runs lengthened a trial only once | It begins the trial anew, while patience lasts |
| A neighbor that was heard throughout, on a full link, was given up after 15 s | One that states loss gets the patience of a flooded one |
| One accuser got no word from the only way, though others had it at first hand. Their word went only on Syncs that were due anyway | Each tells four of the suspect's other neighbors, once in a trial, unless its link is busy or lossy |

The last was traced in seed 29500152 of `wait-covers-one-call-through-a-very-slow-way`, and that run no longer denies with it. The case is too rare for a rate: 300 replays denied nobody with the fix or without.

**Cost.** None on field links. On mixed links a storm's p99 grows by about 3 s: see [the measured costs](../denial-costs.md).
The longer trials kept pointers passing through a gateway after a heal, which held its `partitioned` mark. Only candidates that could become its neighbors do so now.

**Tried in vain.** Long waits for all doubled the p99 on field links. Long waits only for a suspect that had named a slow witness left 27 denials in 208 replays, against 18.
Letting an origin veto whom it had heard changed nothing.

**What was left in 0.5.0.** One replay of `narrow-witness-*` was traced. The only way faded as the block began, two others stopped, and nobody had yet stated that way as narrow. The first accuser saw an ordinary storm, and covering that takes the long waits for all.
In `walls` seed 52000670, the gateway fades and is then left one way that loses a quarter. That denied in none of 400 later replays.

**Since 0.5.0.** The subject, and whoever still hears it, now [lodge a veto](../vetoes.md). In large fleets that replaces the first, fourth and last of the fixes above, and their cost on mixed links.
On earlier forms of it, `fade-then-one-lossy-way` denied in none of 14 replays, which is too few for a case so rare, and 350 runs of `lifelines` denied nobody.
A fade and then loss are two faults on the only way, and [a wait only makes that rarer](../vetoes.md#what-no-wait-can-mend). P8 does not cover that case. `distant-way-to-a-full-link`, with a way of 64 kbit/s and 2.75 s, denied in 1 replay of 200. The subject's [echoes overflowed its own link](../large-searches.md#each-cause-and-its-fix), which is mended.
The traced case has one fade, and [is mended](../allowance.md#one-fault-of-the-only-way).

**When all who lodge die.** In `walls` 99000179, 13 of 32 gateways stop 2 s into the block, as the only way, on 64 kbit/s, fades. Those who had had the veto now keep it. The four traced denials that are left came from one far gateway, which mostly never had it.

**The way's own queue.** That case denies in 11 replays of 200. In the runs that we traced, the way went on hearing the gateway, but passed its veto on up to 4.5 s into a lease of 5, or not at all.
Since [the fix for lagging ways](n-lagging-bridge-comes-too-late.md), a swamped way sends it ahead of its queue, and 2 of 200 denied. But bridges with a budget of 8 then denied in three runs of `walls`: 77410066066, 77410071037 and 77410076077, in 16 replays of 48 against none.
Small budgets are now spared, and none of those 48 denies. Hurrying every mayday also left 2 of 200.

**The last three of 600.** We logged each gateway's standing on the id. There were two causes.

- In two, the denial came 10 s after the deaths. The blocked gateway had given its dead neighbors up, so it missed nobody, and its maydays stopped. It held only its way, which was too full to relay its repair.
  They now go on for up to 15 s, while at most three neighbors answer it directly, and others who should hold it do not yet.
- In one, five gateways gained the id 4 s after the deaths, before the way's link had drained. They had been too far off to be told of the veto. In a fleet of up to 64, vetoes now also ride on Syncs.

At first those who had lost the gateway took such a veto too, and so waited for a stranger's longer lease. A feeder with a gateway that a rotation had shut out was then refused on 25 of 40 shifts, and now on none.
Without that accident, 1 replay of 1,500 denied: the blocked gateway held seven neighbors through relays, which did not hold it, and so sent no mayday. Only direct neighbors count now.

The two fixes were replayed only together. In a larger fleet, the second is left to the veto's way through the id's kin, who are the ones that gain it there. That has not been seen to fail.

**What is left.** We called it fixed after 1,500 clean replays, which was too few. With the changes above, seeds 1350, 1360 and 1860 of the first 2,500 denied.
In all three, no veto had been lodged when the others died. The first reached the way 3.3 to 6.4 s later, since its link was full. In two, one gateway denied, under 0.5 s too soon. In the third, 14 did.
Nobody lodged in the 2 s before the deaths, perhaps because they [still took the gateway for a joiner](../false-holds.md#two-denials). That is mended, and a replay of the 2,500 then denied in seeds 1856 and 2230.

In both, the way and the gateway got no echo from each other for the last second before the fade, probably since the accusations had filled the way's link, whose rate it did not know yet. So the way vouched for nobody.
The gateway sent no mayday either, since that takes an echo of its sole way within 0.3 s. Looking again at each new suspect, in place of every 0.75 s, changed neither run.
It is no limit: the first veto came 0.1 and 0.3 s after a keeper would first have denied it. Not tried: a mayday to a sole way that has not just echoed, which a deaf gateway would send too.

**Test.** `TestOneFaultOfTheOnlyWayGetsNobodyDenied` and `veto/hemmed_test.go`. `TestNobodyIsDeniedWhenAllWhoLodgeDieAsTheWayFades` allows one replay of ten. The fixes have `detector/witness_test.go`, `peer/ways_test.go`, and the cases `wait-covers-*`, `stale-word-*`, `narrow-witness-*`, `second-hand-word-*` and `overloaded/heard-neighbor-*`.
