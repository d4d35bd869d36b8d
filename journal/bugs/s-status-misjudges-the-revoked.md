# `authority status` misjudged revoked ids, both ways

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
It was ready while a spare was dark that another copy of the folder had enrolled. Under a utility's own CA it waited for ever for a revoked gateway.

## Cause
It went only by the certificates that its folder had issued, and a revoker issues none.

## Fix
`revoke` notes each id that it has found gone, with the time. The fleet's cutoffs stand in for other copies' notes. Such an id is left out, unless the agent's outage list shows that it ran later.

## Cost
None. An agent that did not watch the spare still cannot know of it, so the manual says to ask a center.

## Tried in vain
Expecting every revoked id whose outage is not dated was considered. An agent that has just begun to watch would then wait for all of them.

## Test
`TestAuthorityStatusExpectsTheDarkSpareOfAnotherCopy`, `TestAuthorityStatusDoesNotWaitForAGatewayThatARevokerHasShutOut`.
