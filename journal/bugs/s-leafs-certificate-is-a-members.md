# A leaf's certificate gets its thief the group key

Status: impossible. That is so for the certificates that there are. A second reader accepted that much. New certificates could carry a mark, which earlier releases would refuse if it were critical. That would be a new feature.

## Found by
A model that listed the known bugs.

## How it showed
In the simulator, a member that starts with a leaf's credentials has the key within a minute.

## Cause
A certificate does not say which role its holder has.

## Fix
None. Revoking the leaf ends it.

- **Run A:** A leaf is switched off, and starts as a member with the same files. The manual allows that, and has it done for each leaf before a rollback to 0.6.1.
- **Run B:** A thief switches it off, and does the same with a copy of its files.

The datagrams are the same for as long as nobody revokes it. In A the gateway must be found within 30 s (P4), for which it needs the group key. In B it must not get that.
Only the operator knows the difference, and has no way to say so but a revocation. A role in the certificate would be such a way, and is a new feature.

## Cost
None.

## Tried in vain
On paper: members could refuse the ids in the list of leaves. But the manual lets a leaf become a member with the same files, and a rollback needs that. A mark in the certificate would be ignored by both earlier releases.

## Test
`TestALeafsCertificateGetsNoGroupKey` is marked.
