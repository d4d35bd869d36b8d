# What a stolen revoker signed after step 3 did not lapse

Status: fixed.

## Found by

A model testing the operator's tools on real agents.

## How it showed

Under a utility's own CA, a gateway that the old revoker had revoked after the last renewal stayed out after step 5. The manual says that this lapses.

## Cause

A disk kept all that a former revoker had signed, in case step 3 had been left out.

## Fix

It does so only while it holds no handover. [A renewal sees all confirmed revocations](n-renewal-in-half-a-fleet.md) first.

## Cost

An honest revocation by the old revoker after step 3, which only an agent of 0.6.0 takes, lapses too unless step 3 is run again. The manual asks for that.

## Test

`TestAFormerRevokersWorkLapsesOnlyAfterAHandover` in protocol/keyring.
