# Hung disks at a start let a revoked gateway in

Status: open.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
A fleet restarted while all its storage was frozen. A revoked gateway joined, was found in 19 of 19 lookups until the thaw, and undid its retirement. With only the seeds' disks frozen it stayed out.

## Cause
A start waits 2 s for its data folder, and then runs as one with an empty folder does.

## Fix
Only of the commoner case, which was found by reading: the disk answers, but thousands of signatures take longer than 2 s to check, as after a blackout. Such a gateway now exchanges no key until it has checked them.

With a disk that hangs, two runs look alike. In one, the only gateway that calls is honest, and must be found. In the other, the disk has its revocation. To refuse both would keep each gateway with a bad disk out of its fleet. No second reader has checked that, so this is not yet a limit.

## Cost
After a blackout, a gateway joins only once it has checked its revocations.

## Tried in vain
On paper: such a gateway could make no key, and only take one. But the revoked gateway has a key, and gives it to them.

## Test
`TestAGatewayThatIsStillCheckingItsRevocationsLetsNobodyIn`. `TestAGatewayWhoseDiskHangsLetsTheRevokedInOnlyUntilItAnswers` is marked.
