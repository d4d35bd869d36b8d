# A rotation of the fleet key stranded gateways that have only credentials

Status: fixed.

## Found by

A model testing certificates on real agents. A review had found that an agent knew only of its neighbors' key files.

## How it showed

After about half of all rotations, such a gateway was denied for good.

## Cause

Two keys of files have one rank, so the lower hash won.

## Fix

A gateway with no file takes over all the keys of any that signs that it has one, and asks again while there are several. It sends other borrowers to that gateway, so all learn that a file is in use. It does not resume a file's key after a restart.
It does not follow one lone file that lacks the present key, if it has seen that file's key rotated out, or two other files vouch for the present one. A second gateway's word overrules that, or a thief could capture a borrower for good.

## Cost

A greeting or two every 8 s during a rotation.
A rotation still does not shut out a thief who has a certificate, since that gets any key by asking. Only a revocation does, as the manual says. Two gateways that keep the old file also keep its key in use among borrowers.

## Tried in vain

At first any file counted. A model testing the fix showed that one gateway which returned with the old file brought the retired key back.
Then a retired key was refused only once it had left the ring, which a gateway that ran throughout prevented.
And only a second file overruled that. A model testing the fix showed that a rotation which was called off during a cut then stranded the borrowers beyond it (`TestARotationThatIsCalledOffDuringACutStrandsNobody`).

## Test

`TestGatewaysWithNoKeyFileFollowItsRotation`, `TestARotationDuringAMoveEndsTheKeyOfAThiefThatRuns` and `TestAKeyFileIsKnownFarFromItsGateway` in lab/run/sim.
