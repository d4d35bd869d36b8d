# A revoked gateway can choose the next group key

Status: fixed.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

Among 20 simulated gateways one was revoked, and the old key had ended. Another started with an empty disk, and the thief answered its Hello before the fleet did. Two minutes later all 19 accepted a key that the thief had chosen.

## Cause

The newcomer knows of no revocation, so it believes the thief's Handout. It checks that the best key in that fits its own revocations, and takes the others unchecked. Revocations are public, so the thief can label one of those as made after its own.
Once the newcomer has fetched the revocations, that key fits, outranks the fleet's, and spreads under an honest certificate.

## Fix

Refuse a Handout with any key that claims more revocations than its receiver holds.

## Test

`TestARevokedGatewayCannotPlantAKeyThroughANewcomer` in lab/run/sim.
