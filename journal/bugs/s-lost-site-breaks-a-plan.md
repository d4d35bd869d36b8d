# A lost site took a leaf over its plan

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
With one site off, a leaf with a keep-alive of 5 minutes used 66 MB a month of a plan of 2.

## Cause
Slow tries ignored the plan.

## Fix
A leaf with a plan rests, for as long as its holder says that it is not cut off. The holder calls it when the other site is back. See [a leaf's ways](../leaves-ways.md).
A leaf with a plan also stated its terms anew once its first keep-alives had been paired. It now counts on that from the start.

## Cost
If the holder fails before the other site has the leaf again, the leaf cannot be called until its next keep-alive has failed, and is denied with the mark meanwhile. A leaf with no plan tries as often as before.

## Tried in vain
See [a leaf's ways](../leaves-ways.md).

## Test
`TestALeafKeepsToItsPlanWhileASiteIsOff`, `TestARestingLeafIsCalledBackToASiteThatReturns`, `TestARestingLeafIsNotDeniedIfItsHolderIsLostAsTheOtherSiteReturns`
