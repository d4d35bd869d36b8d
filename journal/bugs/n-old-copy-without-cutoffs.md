# An old copy of the authority misses a certificate where there is no cutoff

Status: fixed. Gateways of 0.6.1 heed no cutoff, as `docs/upgrading.md` says.

## Found by
The author of [the cutoffs](r040-old-copies-miss-revocations.md). A second reader, a model, split it from that page, whose proof does not cover it.

## How it showed
By reading. `revoke` from an old copy of the folder exits 0, and a dark gateway's later certificate still counts. That takes over 100 ids in one command, or a fleet with 49,152 revocations, and the command then says that it adds no cutoffs. Gateways of 0.6.1 heed none.

## Cause
A cutoff takes two entries for each id, which every gateway with an empty disk must fetch and check.

## Fix
Every command has cutoffs. If they would pass half of the register, it exits 2 until the operator says with `--newest-copy` that none are needed.

Two more faults of old copies went with it. One refused an id that only another copy had enrolled. It now signs a cutoff if the fleet knows that id, and otherwise takes it for mistyped, unless it is forced. And `--renew --adopt` passed over what another copy of the same authority had signed.

## Cost
A district takes three times the entries, as many small commands always did. [That slows a crowd of newcomers](../authority-list.md#cutoffs).

## Tried in vain
On paper: one cutoff for a range would also end the ids in between that were not named. One time for a whole command saves a third, but every check of a certificate would then try each such time.

## Test
`TestALargeCommandFromAnOldCopyRevokesALaterCertificate`, `TestAnOldCopyRevokesAnIDThatOnlyAnotherHasEnrolled` and `TestAFolderAdoptsWhatAnotherCopyOfItHasRevoked` in cmd/fernmoor.
