# Answers hid that a member and a leaf had one id

Status: fixed.

## Found by
A model that tested leaves and hosts on real agents, behind the kernel's NAT.

## How it showed
Ranges, DNS, the audit and `status` never showed the conflict. If the leaf was slow and behind NAT, lookups did not either.

## Cause
A range dropped the leaf's word once the members had the id. A host named the twin only after the leaf's next word.

## Fix
Lookups and ranges share one rule, and wait for a host's first word. A host calls the leaf as it finds the member. If a NAT may keep the call from a slow leaf, it presumes the conflict after 45 s. [The design](../leaves-runs.md) says why.

## Cost
A slow leaf behind NAT that is unplugged and replaced by a member is a conflict until its keep-alive is overdue. A clean stop avoids that.

## Tried in vain
Nothing.

## Test
`TestEveryAnswerShowsTheConflictOfAMemberAndALeaf`.
