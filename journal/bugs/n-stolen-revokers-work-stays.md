# What a stolen revoker signed after step 3 does not lapse

Status: open.

## Found by

A model testing the operator's tools on real agents.

## How it showed

Under a utility's own CA, a gateway that the old revoker had revoked after the last renewal stayed out after step 5. The manual says that this lapses.

## Cause

A disk kept all that a former revoker had signed, in case step 3 had been left out.

## Fix

None.

## Tried in vain

`Recall` dropped those entries once it held a handover, which mended the tester's case. A model testing that showed that it also erased an honest revocation from the smaller side of a cut, and the thief was found again. That is worse, so it was undone.
Both are the old key's signature, which came to the larger side after the handover. No gateway can tell them apart.

A gateway with an empty disk can check neither, so it admits that thief until step 3 is run again.

## Test

`TestAFormerRevokersWorkStays` in protocol/keyring. Expected to fail: `TestAStolenRevokersWorkLapses`.
