# One waiting proof with a wrong number kept a gateway from being proved

Status: fixed.

## Found by

`TestAFleetWithCertificatesRecoversFromJunk`, when a new field gave it other junk.

## How it showed

Over a minute after junk in every variable, a range was refused, because its origin never took one member's proof.

## Cause

Proofs that wait for a certificate are checked first when it comes. One with another number had the certificate thrown away, each time, and went on waiting.

## Fix

A certificate that has passed its check is kept under its own number.

## Test

`TestAProofWithAWrongNumberDoesNotUseUpTheCertificate` in protocol/proof.
