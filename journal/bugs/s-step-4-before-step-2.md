# A reload took a certificate that its neighbors did not trust

Status: fixed.

## Found by
A model that listed the known bugs.

## How it showed
A member that was given the new authority's certificate before its neighbors had step 2 reloaded with no error, and was shut out.

## Cause
A reload checked only whether the gateway would trust its neighbors.

## Fix
It asks them which authorities they trust, and refuses if most that answer lack the new one. A leaf now waits 10 s for its hosts, and not 4.

## Cost
Such a reload waits for up to 4 s for a silent neighbor. Steps 2 and 4 cannot be done in one reload of the whole fleet.

## Tried in vain
At first a member or a leaf also refused if nobody answered. A gateway that had just been cut off then failed a step of the manual. A reload can be undone, so silence is no reason to refuse it.

## Test
`TestAReloadTakesNoCredentialsThatWouldCutTheGatewayOff`.
