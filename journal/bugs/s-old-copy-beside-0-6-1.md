# Gateways of 0.6.1 admit what an old copy of the authority has revoked

Status: open.

## Found by
A model that listed the known bugs.

## How it showed
On real agents, `revoke` from an old copy of the folder exited 0, and gateways of 0.6.1 still admitted a later certificate of that id.

## Cause
Only [a cutoff](n-old-copy-without-cutoffs.md) ends a certificate that the folder does not list, and 0.6.1 heeds none.

## Fix
None. It ends with the upgrade.

## Cost
None.

## Tried in vain
On paper: the command cannot tell that its folder is old. To demand `--newest-copy` in a mixed fleet would hold up an urgent revocation by any script. It could ask the gateway for its serial number, but one that is dark or runs 0.6.1 names none.

## Test
`TestAnOldCopyOfTheAuthorityEndsALaterCertificateForEveryRelease` is marked.
