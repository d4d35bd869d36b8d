# Hung disks at a start let a revoked gateway in

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
A fleet restarted while all its storage was frozen. A revoked gateway joined, was found in 19 of 19 lookups until the thaw, and undid its retirement. With only the seeds' disks frozen it stayed out.

## Cause
A start waits 2 s for its data folder, and then runs as one with an empty folder does.

## Fix
A gateway with certificates whose data folder has not answered gives no key. It takes one only from a seed of its own, or once three gateways with a fleet's key have shown it the same revocations as it has fetched.
Whoever gives a key has read a disk or has been vouched for, so a fleet whose disks all hang waits for the first that answers.

A commoner case was found by reading: the disk answers, but thousands of signatures take longer than 2 s to check, as after a blackout. Such a gateway exchanges no key until it has checked them.

## Cost
A fleet with certificates does not form while all its disks hang. Nor does a gateway with a hung disk join if no seed answers, and fewer than three others call it.
After a blackout, a gateway joins only once it has checked its revocations.

A hung disk still counts as an empty one if its gateway has a revoked seed, three revoked callers and no honest one, or [a key file](r040-old-copies-miss-revocations.md).

## Tried in vain
On paper: such a gateway could make no key, and only take one. But the revoked gateway has a key, and gives it to them.

A first argument called this a limit, since a lone honest caller and a lone thief look alike. But a hung disk is a fault, so no promise demands that the honest one is found meanwhile.

## Test
In runtime/node, `TestAGatewayThatIsStillCheckingItsRevocationsLetsNobodyIn` and `TestNorDoesOneWhoseDiskHangs`. In lab/run/sim, `TestAFleetWhoseDisksAllHangTakesNoKeyFromItsCallers`, and `TestAGatewayWhoseDiskHangsGetsTheKey` for the other side.
