# After a rollout beside a tie, a dead gateway is refused

Status: open. It is a cost of [ties](r129-tied-district-is-denied.md), and 0.6.0 did not have it.

## Found by
A model reading that fix.

## How it shows
A block with few ways across stands while all the former neighbors of a dead gateway restart. That id, and ranges that hold it, are then `retry` until the block ends.

## Cause
A gateway that starts beside a tie cannot know whom that hides, and so denies no id of the roster that it has not held. Without that rule it would deny the far side. For the same reason it vouches for no stretch, so a watch beside it can stay stale.

## Tried
Ids that the roster lacks are denied as ever. So is one whose last address is known, after an inquest. The rule is off where eight or more ways cross.
Where its address is known, [inquests now begin and end as they should](n-inquests-never-begin.md).
Not tried, for lack of time: handing a newcomer its neighbors' losses. Those need not cover its range.

## Test
`TestARolloutBesideATieGetsNothingRefused`, whose last part is expected to fail.
