# A witness that missed a goodbye undoes the retirement that follows it

Status: fixed. Release 0.6.1 does not have it.

## Found by

The independent check, in a random trial on real agents.

## How it showed

15 of 40 gateways go dark, so the center counts as cut off. Later a gateway on its own side says goodbye, and a neighbor stops in the same moment. The gateway is retired 6 s later, which is confirmed.
The neighbor returns, and the gateway is listed again with `order_unknown`. No outage is hidden.

## Cause

The neighbor's disk says that the gateway still ran just as the center lost sight of it, which is also how a cut begins. It [asks who saw that run end](n-storm-casts-doubt-on-a-retirement.md), but believed only those who had been on its side.

## Fix

The answer says whether the run ended with a goodbye. That ends it on whichever side it was heard.

## A second form

A gateway crashes on the center's side, 3 s into a cut. A witness beyond the cut loses power a few seconds later, and the gateway is retired 20 s after its death.
That witness had saved at the cut's first sign, and promised the next save within 12 s. It was still held to the 40 s of one that has promised none. It no longer is.
That mended the simulated story, but not the trial on real agents that it was modeled on, which had [another cause](n-witness-dies-as-a-cut-begins.md).

## Test

`TestARetirementJustAfterAGoodbyeOutlastsTheReturnOfAWitnessThatMissedIt` in lab/run/recorded failed before, on all four seeds. `TestARetirementOutlastsAWitnessThatHadLostItsGatewayToTheCut` did on 6 of 12.
