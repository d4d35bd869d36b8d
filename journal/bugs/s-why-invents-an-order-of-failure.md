# `why` said that gateways which died together had outlived one another

Status: fixed.

## Found by
Two models: one that used the product as a customer, and one that tried the status page.

## How it showed
After a cut of a feeder's five gateways in one instant, 12 of 15 reports said "Outlived it, and then fell silent: 4". A clean stop 24 s earlier counted as "Fell silent with it". A host said both that it had heard a leaf, and that it had never seen it run.

## Cause
The last word that a witness had heard was taken for the time of death, though it may be minutes older. And another gateway's late verdict was taken for a sign that it had run until then.

## Fix
`silent_since` counts only what is proved: the other was heard after this gateway's farewell or its listed verdict. The old, looser count is still reason enough to make a cause a guess, but is not stated. A goodbye counts in `with_it` only if this gateway said one too.

## Cost
After a silent death, only an agent with an outage list can say that others outlived it.

## Tried in vain
Nothing.

## Test
`TestNoneIsSaidToOutliveAGatewayThatMayHaveDiedWithIt`, `TestACleanStopNearbyDidNotFallSilentWithIt` and `TestAGatewayThatWasHeardIsNotCalledNeverSeen`.
