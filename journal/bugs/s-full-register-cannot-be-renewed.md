# With over 90,112 revocations, step 3 never ended

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
`revoke --renew` exited 3 each time. An operator who went on anyway got a revoked certificate of the new authority back at step 5.

## Cause
The renewal looked for its own count of the lapsing among the entries of others. And it left to lapse all that the old key had signed, whoever had issued the certificate.

## Fix
It looks among all that the fleet holds, and renews whatever ends a certificate of its own.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestARenewalOfAFullRegisterEndsAndKeepsTheRevocationsOfItsOwnCertificates`.
