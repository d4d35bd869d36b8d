# A watch kept a dead leaf's address for the member that had its id

Status: fixed.

## Found by
Reading the events of the test for [a stale watch](n-dead-leafs-lease-keeps-a-watch-stale.md).

## How it showed
A leaf was killed, and a member started with its id. A watch that opened then told of the member, and next of the leaf, whose keep-alive was not yet overdue. It told no more, so its client kept the leaf's address and profile.

## Cause
A leaf's `down` is left out if a member has its id. That took the member's `up` to have been the later one.

## Fix
If the leaf's was the later, the member's is told again when the leaf is found down.

## Test
`TestAWatchEndsWithTheAddressOfAMemberThatHasADeadLeafsID` in lab/run/sim.
