# A stolen gateway can have its own revocation refused

Status: fixed.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

One Handout made a simulated fleet that never had a key file warn `fleet_key_in_use`. An agent with that warning refuses `fernmoor revoke ID`, until the operator has run `revoke --fleet-key`, perhaps with `--force`.

## Cause

A key's rank is taken on its giver's word, and the rank of a key file beats all others.

## Fix

An agent goes by its own key file, or by another gateway's signed word that it has one itself. It asks its neighbors until it has two such words, and disregards those of the certificates that are being revoked.
A second stolen gateway can still cover for the first. The error names it, and one command revokes both. `--force` overrules any such word.

Going by its own file alone would have let a revocation shut out every gateway without a certificate, in a fleet that is really moving.

## Test

`TestAMemberCannotMakeAFleetBelieveInAKeyFile` and `TestAGatewayWithNoKeyFileKnowsThatOthersHaveOne` in lab/run/sim. `TestASecondThiefWithAKeyFileCannotCoverForTheFirst` in cmd/fernmoor.
