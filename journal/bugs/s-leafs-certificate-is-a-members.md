# A leaf's certificate gets its thief the group key

Status: open.

## Found by
A model that listed the known bugs.

## How it showed
In the simulator, a member that starts with a leaf's credentials has the key within a minute.

## Cause
A certificate does not say which role its holder has.

## Fix
None. Revoking the leaf ends it.

## Cost
None.

## Tried in vain
On paper: members could refuse the ids in the list of leaves. But the manual lets a leaf become a member with the same files, and a rollback needs that. A mark in the certificate would be ignored by both earlier releases.

## Test
`TestALeafsCertificateGetsNoGroupKey` is marked.
