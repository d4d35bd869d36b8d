# No leaf joined after a storm that took half the members

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
After a blackout, leaves never joined, gave no warning, and used 208 MB a month.

## Cause
A host acknowledges only entries that have spread, nothing spreads from one that is cut off, and a new run did not know what had.

## Fix
The host saves the list that has spread. A new leaf still waits, since members behind a cut would deny it unmarked, against L2. It warns `partitioned`, and slows down to its keep-alive.

## Cost
The file `spread`. It does not help hosts that have lost their disks.

## Tried in vain
Nothing.

## Test
`TestLeavesJoinAgainAfterABlackoutThatLeavesMostMembersDark`
