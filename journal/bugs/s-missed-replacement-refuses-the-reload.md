# A gateway that had missed a replacement refused the right files

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
It stayed out until a restart, though the manual asks only for a reload.

## Cause
A reload refused credentials with no authority in common, even at a gateway that had no fleet to lose.

## Fix
Those guards hold only while the gateway is in its fleet. It drops its group key if no authority stays, as a start does.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAGatewayThatHasMissedAWholeReplacementIsBackAfterAReload`.
