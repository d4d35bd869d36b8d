# A gateway's certificate that is marked as a CA's can certify any id

Status: fixed.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

A utility's CA issued a gateway's certificate with `CA:TRUE`, as `openssl req -x509 -CA` does by default in version 3.0. Its holder issued one for another id, and that was trusted. Revoking the first does not reach the second.

## Cause

`Trust.Check` leaves the chain to X.509, which lets any CA sign, whatever its name.

## Fix

Refuse a chain in which a gateway or a revoker issues. Refuse such credentials at the start too, so that the operator learns of it.

## Test

`TestAGatewaysCertificateIssuesNoOther` in protocol/credential.
