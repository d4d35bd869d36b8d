# A stolen gateway can have its own revocation refused

Status: open.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

One Handout made a simulated fleet that never had a key file warn `fleet_key_in_use`. An agent with that warning refuses `fernmoor revoke ID`, until the operator has run `revoke --fleet-key`, perhaps with `--force`.

## Cause

A key's rank is taken on its giver's word, and the rank of a key file beats all others.

## Fix

Refuse a revocation only on the agent's own knowledge, such as a key file of its own.

## Test

`TestAMemberCannotMakeAFleetBelieveInAKeyFile` in lab/sim.
