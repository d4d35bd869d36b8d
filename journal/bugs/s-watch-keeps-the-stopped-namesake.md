# Of a member and a leaf with one id, a watch kept the one that had stopped

Status: fixed.

## Found by
A model that tested leaves and hosts on real agents, behind the kernel's NAT.

## How it showed
An unplugged leaf's lease hid the last gasp of the member that had replaced it. A refused leaf, or a member that ran briefly with a leaf's id, stayed in watches and the history for good.

## Cause
Each side dropped its `down` if the other was up, and only one case gave the other again.

## Fix
One file merges both sides by one rule. A member's `down` waits for a call to the leaf. It is marked if the leaf has a lease, and does not answer.

## Cost
Such a `down` comes up to 4 s later.

## Tried in vain
Nothing.

## Test
`TestAWatchEndsWithTheOneThatRunsOfAMemberAndALeafWithOneID` and `TestADeadLeafsLeaseHidesNoEndOfTheMemberThatHasReplacedIt`.
