# The rest of a fleet stayed marked after many were revoked

Status: fixed.

## Found by
A model that revoked 10 of 24 real agents.

## How it showed
The other 14 marked every negative answer `partitioned`, and would have for a day. In the simulator, 77 of 78 did, in six fleets.

## Cause
They counted under three fifths of the size that they remembered, which is what one side of a nearly even cut sees.

## Fix
A revoked gateway is no part of the fleet, so new revocations are taken off the remembered size. But a revocation names a certificate, which may have long been out of use.
So a gateway takes off no more than twice the share of its own neighbors that they have expelled. If that is too many, its counts restore the size within a minute.

## What is left
A gateway that is off meanwhile keeps its size, but marks only if it then counts under half. So does one with `expect_gateways`. A retirement takes nothing off, since the retired may be running behind a cut.

## Test
`TestTheRestOfAFleetIsNotMarkedOnceManyAreRevoked`, and `TestRevokedCertificatesThatNobodyUsesTakeNoMarkFromACut`.
