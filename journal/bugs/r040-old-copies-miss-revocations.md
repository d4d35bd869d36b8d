# Old copies and lost disks miss revocations

Status: limit. That is so for a key file with no data folder. The rest is fixed, as is [a revocation that had no cutoff](n-old-copy-without-cutoffs.md).

## Found by

A model's review of the manual.

## How it showed

By reading, and then in a test. An old or damaged copy of the authority's folder misses a certificate, and `revoke ID` exits 0 if that gateway is dark.
A gateway that keeps `--key-file` uses the ended key while its data folder is lost or unread, until it meets one that knows. Checking some 50,000 stored revocations leaves it unread for seconds.

## Cause

Nothing else at hand has that knowledge.

## Fix

[A gateway that runs](r120-revoke-misses-a-certificate.md) is noticed. A folder that answers late, or is mounted late, gives its revocations.
`issued` has each line twice, in a form that 0.6.0 skips, and both readings are revoked. The fingerprints in `ended-keys` are read before the revocations, so the key is not used while those are checked.
An old copy signs [a cutoff](../authority-list.md), which ends every certificate of the id that was issued before it. Gateways of 0.6.1 pass that on, and do not heed it.

## What is left

A gateway with credentials, a key file and an empty data folder uses that key until it meets a gateway that knows of its end. Take two runs in which it starts so, and hears only gateways that have the key and no certificate:

1. The fleet is at step 1 of the move. Those are honest members, and P4 demands that they are found through it within 30 s.
2. The key has been ended, the gateway's disk was replaced, and the rest of the fleet is out of its reach. Those are thieves, and must not be found.

Its files, and every datagram that it gets, are the same in both for as long as the cut lasts. Step 3 of the move, which removes the file, is what tells them apart.

## Tried in vain

[Serial numbers that every copy can foresee](../patches/r040-revoke-ahead.patch), of which `revoke` also ends the next three. On real agents the old copy then shut out the later certificate, but the spare that the other copy enrolled afterwards was revoked too. It also fills the register four times as fast.

## Checked by a second reader, a model

The proof holds for the key file, for as long as the gateway meets nobody who knows. Its certificate's date does not tell, since enrolling comes before the key's end in both runs. To refuse the key until it has met a certificate would shut out run 1, where it may be the first to have one.
It happens in every such run, and ends with the heal. The proof says nothing of old copies of the authority.

## Test

`TestNoChangedBitHidesACertificate` in runtime/authority. `TestAnEndedKeyIsNotUsedWhileTheRevocationsAreBeingChecked`, `TestADiskThatAnswersLateStillBringsItsRevocations` and `TestAFolderThatIsMountedLateStillBringsItsRevocations` in runtime/node.
`TestAnOldCopyOfTheAuthorityRevokesALaterCertificateButNotTheSpare` in cmd/fernmoor, and `TestACutoffShutsOutEveryEarlierCertificateAndNoLaterOne` in lab/run/sim.
Expected to fail there: `TestAnEndedKeyFileAdmitsNobodyAtAGatewayThatHasLostItsDisk`, which still demands that the heal ends it.
