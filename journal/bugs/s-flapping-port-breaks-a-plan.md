# A flapping port broke a leaf's plan

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
A LAN port that flapped every 4 s cost 403 MB a month.

## Cause
Any interface that came up began a full renewal at both sites.

## Fix
Only a change in the route to some host counts. Early renewals are saved up for: eight at once, and one for each 50 keep-alives.

## Cost
A leaf whose uplink has flapped often is found at a new address only from its next keep-alive.

## Tried in vain
Nothing.

## Test
`TestALinkThatKeepsReturningCostsALeafLittle`
