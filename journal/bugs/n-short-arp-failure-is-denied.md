# A gateway is denied if ARP fails for under 10 s as its link turns lossy

Status: open. It is a limit only while other members of the feeder keep dying.

## Found by
A second reader, a model, who checked [the proof for a longer silence](n-arp-fails-before-loss-is-known.md).

## How it showed
In the simulator, a link began to lose 30%, and ARP failed for 6 s. The gateway was denied. By calculation, that or a like silence follows one onset of such loss in 1,600, and one long fade in 50 at 1% loss.

## Cause
A verdict on a gateway that has told of no loss takes 2.6 to 3.6 s. The promises would let the answer wait for 10 s, by when the gateway has spoken again.

## Proof
The earlier proof gave one lone death its whole 10 s. But the promises also hold for a client that repeats attempts of 3 s, and an attempt cannot use a word from an earlier one.
Take a feeder on field links with no slow neighbor, and a client whose attempts begin at 0, 3, 6 and 9 s.

- **Run A:** Four members lose power, one just before each attempt.
- **Run B:** The same, up to the first attempt that run A answers. But the member that falls silent just before that one keeps running. Its link has begun to lose 30%, and ARP fails there for over 3 s. In run A, chance takes the same datagrams before then.

P9 excuses deaths in a row only beside a slow neighbor, so run A must answer one of the four attempts. P1 forbids listing the member that has just died, so that answer leaves it out after at most 3 s of silence.
Every other gateway receives the same in both runs until then, so run B gets the same answer. That denies a gateway whose only fault is its loss.

So every protocol that keeps P1 and P9 denies, in some run, a gateway that ARP silences for over 3 s before it has told of loss.

## What the proof does not cover
It does not force each such denial. A protocol could wait nearly 10 s for a lone death, and hurry only once a feeder has been held for long. That would make every storm over three times slower to answer, and would still have run B.
A gateway that has told of loss is waited for, for 15 s.

## Checked by a second reader, a model
The proof stands for deaths in a row. But the tests and the rate below are all of a lone gateway, and there the two runs part in time.
A first check passed that case as the gateway's own outage, like [a stall](n-stall-without-warning.md). A later one did not: the proof needs run B's only fault to be its loss, which P8 covers, and the same silence cannot also be an outage that P8 leaves out.
So the lone case is a wrong answer that quick verdicts cost, and stays a known issue.

## Rate
In the simulator, ARP failed for 6 s at a gateway that is not steady. It was denied in 9 runs of 20 when that came 2 s after the loss began, and in 2 after 5 s. With no time between, it always is.
By calculation, such a failure follows one onset of 30% loss in 1,600.

## Tried in vain
To wait only where a try has lately been lost [gained little](../allowance.md#arp).

A gateway that has gone deaf could speak up whatever its loss, which covers a failure at its router. Each further second halves the rate, and holds a deaf gateway's feeder for a second more.
No wait within 10 s ends it, so that was not built.

## Test
`TestALinkThatLosesItsRouterBrieflyAsLossBeginsGetsNobodyDenied` in lab/run/sim is marked, and `TestALinkThatLosesItsRouterSoonAfterLossBeganIsDeniedAtTheKnownRate` bounds the rate.
