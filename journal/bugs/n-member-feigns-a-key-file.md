# A stolen gateway can have its own revocation refused

Status: open.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

One Handout made a simulated fleet that never had a key file warn `fleet_key_in_use`. An agent with that warning refuses `fernmoor revoke ID`, until the operator has run `revoke --fleet-key`, perhaps with `--force`.

## Cause

A key's rank is taken on its giver's word, and the rank of a key file beats all others.

## Fix

None yet. An agent with no key file cannot tell the feigned rank from the true one. If it went by its own file alone, a revocation through it in a fleet that is really moving would shut out every gateway without a certificate.
That is worse than the second command, which the error names. The authority could say in a certificate that its fleet has no key file.

## Test

`TestAMemberCannotMakeAFleetBelieveInAKeyFile` in lab/sim.
