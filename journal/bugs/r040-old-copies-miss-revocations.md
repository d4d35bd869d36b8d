# Old copies and lost disks miss revocations

Status: open. It is fixed for a damaged list, and while revocations are being checked.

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

## What is left

An old copy still misses a later certificate of a dark gateway. The stolen one and the spare are both certificates that another copy issues and this one lacks. They differ only in their time, which no certificate of 0.6.0 has, and that release heeds only revocations by number.
A gateway with a key file and no data folder has just what one in step 1 of a move has, which must use the key.

## Tried in vain

[Serial numbers that every copy can foresee](r040-revoke-ahead.patch), of which `revoke` also ends the next three. On real agents the old copy then shut out the later certificate, but the spare that the other copy enrolled afterwards was revoked too. It also fills the register four times as fast.

## Test

`TestNoChangedBitHidesACertificate` in runtime/authority. `TestAnEndedKeyIsNotUsedWhileTheRevocationsAreBeingChecked`, `TestADiskThatAnswersLateStillBringsItsRevocations` and `TestAFolderThatIsMountedLateStillBringsItsRevocations` in runtime/node. Expected to fail: the end of `TestAnOldCopyOfTheAuthorityDoesNotConfirmWhileTheGatewayRuns`.
