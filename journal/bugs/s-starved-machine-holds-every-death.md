# One starved machine holds all of a storm's dead for over 10 s

Status: fixed. The dead now wait about 8 s beside such a machine, and [that is still too long](../time.md#what-stands-in-the-way).

## Found by
The model that led the work on speed, in a storm among 60,000 on real machines.

## How it showed
[That storm](../time.md) gave up 14,766 requests, two thirds of them about the dead. Their keepers were held until 9 s after the deaths, and shadowed until 12 s.
Word of holds and of hidden gateways was over half of all messages. Counting the fleet for each of the latter took 18% of all CPU.

Twelve machines with 2,880 gateways showed the same, second for second, once other work took 72% of two of them. A build that logged each hold's evidence then named the causes.

## Cause
1. **Each word of a hidden gateway counted the fleet afresh,** to ask whether its receiver was cut off. A count is kept only until a view changes, which in a storm is at once.
2. **A suspect that a laggard still lists counts as hidden for some seconds.** That word waited on the starved machine, and came back as news. It went round for 13 s.
3. **A process that falls behind answers a helper before it answers the accuser.** That passed for word from across a block, and began a hold of the whole fleet. Lag was an excuse only from 250 ms, and in each such hold the accuser knew of 50 to 200 ms.

## Fix
1. Above 1,024 gateways, a clear count of the last 2 s answers that question.
2. Such word is marked as presumed. It holds each loss only for so long after that one's own first missed try, and is passed on only by those with so young a loss. Each tells six, and not all.
3. Any lag that either end had told of kept a crossing from beginning a nameless hold. **That rule was taken out again:** see below.

| `storm` 66103 on those twelve machines, one run each | Gave up, of 46,100 | About dead ids | Keepers' waits 6 to 10 s after the deaths |
|---|---|---|---|
| With the first fix | 706 | 595 | Held, then shadowed |
| And the second and third | 482 | 315 | A laggard's view |
| And [word ages by the lag](../overrun.md), with other changes of that hour | 305 | 179 | A laggard's view, and shadows |

The first fix was not timed by itself.

The next storm among 60,000 had worse hosts, and showed three more ways. Each got a rule:

| What showed | Rule |
|---|---|
| A laggard counts as a slow witness of its neighbors. So nearly all of the dead had one, and two signs that need a poor link held the fleet for 7 and 8 s | A Sync says if only lag makes its slowest neighbor slow. Trials and flanks still wait for that one, and nameless holds do not |
| Presumed word still went round, since a starved machine always has fresh suspects | Only losses count for passing it on, and all must be young |
| Two seconds into the calm, one starved machine had the whole fleet probed: 2.9 million Syncs in a second, against 0.2. That starved the next machines | A suspect that has lately told of lag, or shares its address with one that has, spreads no alarm, and is named only to its witnesses. **This too was taken out** |

On twelve other machines, those three gave up 86 requests against 130, in one run each. That is within chance, and neither run had the alarm. [The runs at full size](../time.md) have the rest.

## Cost
Where [a blocked district or its only way lags](s-district-beside-lag-is-denied.md), 5 of 162 simulated runs on fresh seeds denied, against 3 before. That is within chance, and does not rule out a rise.
Those runs had the rules that were taken out.

## Tried in vain
**[Two rules for a slight lag](../patches/slight-lag-excuses.patch) denied the living.** Flanks allow for lag only from 250 ms, so between 50 and 250 nothing was left to protect a blocked district. A model that tested the changed core on real agents found that, and so did a fleet in CI. Our own searches, of 70 fleets, had not.

| Blocks or fleets that denied | With both | Without the rule for holds | Without that for alarms too |
|---|---|---|---|
| 250 real agents that stop for 0.1 s in each 0.4, of 8 blocks (ids denied) | 6 (69) | 1 (4) | 4 (7), with no rule for witnesses either |
| The family `busy`, simulated, of 120 | 4 | 4 | 0 of 80, and fleet 119 passed |

The storm at 60,000 gave up 509 requests without them, and 1,521 with them, so no gain of theirs was shown there either.

We first blamed the machines' tunnel, for keeping datagrams where no agent could see it. The lab's own probes through it were never more than 0.3 s late.
Numbering the words would not stop their return, since a storm has thousands of subjects and witnesses. A limit on hops would leave five rounds.
We did not let a keeper ignore a laggard's view after some time. That view is all that protects [a gateway which only the laggard reaches](s-gateway-behind-a-slow-machine-is-denied.md).

## Test
`TestWordOfAHiddenGatewayTakesNoCountOfAFleetThatIsClearlyWhole`, `TestWordOfALaggardsListingDoesNotGoRoundForGood` and `TestALaggardIsToldApartFromAWitnessOnASlowLink`. They were written after the fixes, and each has a control that shows the old behavior.
`TestASlightLagIsNoExcuseForWordFromAcross` and `TestSuspectsSpreadTheAlarmThoughTheyHaveToldOfSomeLag` keep the two rules out.
