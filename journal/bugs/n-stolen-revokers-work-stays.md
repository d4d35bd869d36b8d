# What a stolen revoker signed after step 3 does not lapse

Status: fixed.

## Found by

A model testing the operator's tools on real agents.

## How it showed

Under a utility's own CA, a gateway that the old revoker had revoked after the last renewal stayed out after step 5. The manual says that this lapses.

## Cause

A disk kept all that a former revoker had signed, in case step 3 had been left out.

## Fix

No gateway can tell the thief's revocation from an honest one that was given beyond a cut. The authority's folder can, since it lists each before it is sent.
Step 3 signs that list, whether or not the fleet holds it, and then says that the rest may lapse. [The journal](../authority-list.md) has the design.

That also settles a lead: a revocation that is set aside does not change the group key. An honest one is now signed by the new authority, and so is not set aside.
One that the old authority signs after step 3 is never confirmed. An agent that knows of the step refuses it, and one that does not is cut off.

## Tried in vain

`Recall` dropped those entries once it held a handover, which mended the tester's case. A model testing that showed that it also erased an honest revocation from the smaller side of a cut, and the thief was found again. That is worse, so it was undone.

On paper only: gateways could vouch that they held an entry before the handover. But the thief need only give it to one that has yet to hear of that.
A renewal could say that it has reached every gateway, so that nothing honest is left. But a fleet with one dark or revoked gateway could never say so.

## Test

`TestOnlyWhatTheOperatorRevokedOutlastsAStolenRevoker` and `TestTheWorkOfAnotherCopyIsKeptUnlessItIsDropped` in cmd/fernmoor. `TestAFormerRevokersWorkStays` in protocol/keyring.
`TestARevocationFromBeyondACutOutlastsItsRevoker` and `TestAStolenRevokersWorkLapses` in lab/run/sim. Until this fix both compared an absent entry with a zero one, which always differ.
