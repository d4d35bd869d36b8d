# Old copies and lost disks miss revocations

Status: open.

## Found by

A model's review of the manual.

## How it showed

By reading, and then in a test. An old or damaged copy of the authority's folder misses a certificate, and `revoke ID` exits 0 if that gateway is dark.
A gateway that keeps `--key-file` uses the ended key while its data folder is lost or unread, until it meets one that knows. Checking some 50,000 stored revocations leaves it unread for seconds.
An agent with credentials alone that has never joined cannot know of a key file. A first revocation that it takes, with exit 3, ends the file once it joins.

## Cause

Nothing else at hand has that knowledge.

## Fix

None. [A gateway that runs](r120-revoke-misses-a-certificate.md) is noticed. A folder that answers late, or is mounted late, now gives its revocations.

## Tried in vain

Nothing was built. A revocation of every certificate of an id would revoke its spare too, since certificates have no order, and 0.6.0 would not heed it. A checksum in `issued` would keep 0.6.0 from reading the folder.

## Test

`TestADiskThatAnswersLateStillBringsItsRevocations` and `TestAFolderThatIsMountedLateStillBringsItsRevocations` in runtime/node. Expected to fail: the end of `TestAnOldCopyOfTheAuthorityDoesNotConfirmWhileTheGatewayRuns`.
