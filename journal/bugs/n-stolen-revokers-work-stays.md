# What a stolen revoker signed after step 3 does not lapse

Status: open. No fix exists that keeps every honest revocation.

## Found by

A model testing the operator's tools on real agents.

## How it showed

Under a utility's own CA, a gateway that the old revoker had revoked after the last renewal stayed out after step 5. The manual says that this lapses.

## Cause

A disk kept all that a former revoker had signed, in case step 3 had been left out.

## Fix

None. Take two runs, in each of which a few gateways are cut off during step 3, and then return with a revocation by the old key.

- In the first, the operator gave it to one of them, who was told that it would be passed on. The certificate is of a CA that stays trusted, so dropping it lets a thief in.
- In the second, the holder of the stolen key gave it, with the same command.

Every disk and datagram is the same in both, and so is what gateways do at step 5. Keeping it is the lesser harm: a wrongly revoked gateway can be enrolled again. The thief gains nothing new, since step 3 renews whatever was signed before it.

## Tried in vain

`Recall` dropped those entries once it held a handover, which mended the tester's case. A model testing that showed that it also erased an honest revocation from the smaller side of a cut, and the thief was found again. That is worse, so it was undone.

On paper only: gateways could vouch that they held an entry before the handover. But the thief need only give it to one that has yet to hear of that.
A renewal could say that it has reached every gateway, so that nothing honest is left. But a fleet with one dark or revoked gateway could never say so.

A gateway with an empty disk can check neither, so it admits that thief until step 3 is run again.

## Test

`TestAFormerRevokersWorkStays` in protocol/keyring, and `TestARevocationFromBeyondACutOutlastsItsRevoker` in lab/run/sim. Expected to fail: `TestAStolenRevokersWorkLapses`, whose thief signs after the heal. It still demands one fleet, and the renewed revocations.
