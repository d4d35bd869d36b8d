# A dropped revocation kept gateways out for good

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
Under a utility's own CA, after `--renew --drop` and step 5, the thief's victim stayed out with the right files, even after a restart. So did a gateway that had been off during step 3, until a second restart.

## Cause
A former revoker's entries were dropped only at a start or reload, and only if the disk had the successor's word by then. The victim counted itself revoked, and so never fetched that.

## Fix
The keyring knows which entries only a former revoker has signed, and drops them when that word comes. One of those does not silence its own subject, which the fleet still refuses if it holds it.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestGatewaysThatMissedADropAreBackWithTheRightFiles`.
