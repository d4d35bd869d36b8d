# A rotation of the fleet key stranded gateways that have only credentials

Status: open. Nobody is stranded any more, but a thief can keep the old key in use among those gateways.

## Found by

A model testing certificates on real agents. A review had found that an agent knew only of its neighbors' key files.

## How it showed

After about half of all rotations, such a gateway was denied for good.

## Cause

Two keys of files have one rank, so the lower hash won.

## Fix

A gateway with no file takes over all the keys of any that signs that it has one, and asks again while there are several. It sends other borrowers to that gateway, so all learn that a file is in use. It does not resume a file's key after a restart.

## Cost

A greeting or two every 8 s during a rotation.
A gateway with a certificate and the old file still keeps that key in use among borrowers if it runs throughout the rotation, or if they restart. `revoke --fleet-key` ends that.

## Tried in vain

At first any file counted. A model testing the fix showed that one gateway which returned with the old file brought the retired key back. The last retired key is now refused, until a second gateway shows it. Without that exception, a thief could capture a borrower for good.

## Test

`TestGatewaysWithNoKeyFileFollowItsRotation` and `TestAKeyFileIsKnownFarFromItsGateway` in lab/run/sim. Expected to fail: `TestARotationDuringAMoveEndsTheKeyOfAThiefThatRuns`.
