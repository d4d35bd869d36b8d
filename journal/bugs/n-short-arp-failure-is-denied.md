# A gateway is denied if ARP fails for under 10 s as its link turns lossy

Status: open.

## Found by
A second reader, a model, who checked [the proof for a longer silence](n-arp-fails-before-loss-is-known.md).

## How it showed
In the simulator, a link began to lose 30%, and ARP failed for 6 s. The gateway was denied. By calculation, that or a like silence follows one onset of such loss in 1,600, and one long fade in 50 at 1% loss.

## Cause
A verdict on a gateway that has told of no loss takes 2.6 to 3.6 s. The promises would let the answer wait for 10 s, by when the gateway has spoken again.

## Fix
None yet. To wait that long for every death keeps the promises, but makes every storm three times slower to answer. To wait only where a try has lately been lost [gained little](../allowance.md#arp).

## Test
`TestALinkThatLosesItsRouterBrieflyAsLossBeginsGetsNobodyDenied` in lab/run/sim is marked.
