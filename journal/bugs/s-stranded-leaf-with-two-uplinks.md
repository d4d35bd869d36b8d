# A stranded leaf with two uplinks never slowed down

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
With no host in reach it used 87 MB a day, against 2.6 in the first minutes with one uplink.

## Cause
Each change of uplink began a new renewal, and so started the back-off again.

## Fix
The search for a way rides on the tries that are sent anyway. It now uses 2.6 MB a day in those minutes.

## Cost
None.

## Tried in vain
See [a leaf's ways](../leaves-ways.md).

## Test
`TestALinkThatKeepsReturningCostsALeafLittle`, in its second half.
