# A member can retire a gateway for good

Status: fixed.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

A simulated member wrote one retirement with the highest version, and was revoked. Five minutes later its victim, which ran throughout, was still retired.

## Cause

Any version is admitted, and the one that would undo the highest wraps to zero. A fixed cap only moves that point. The damage outlives the revocation, since every copy keeps it on disk.

## Fix

With certificates the highest version is refused, so the last word is always an undoing, and no running gateway stays retired. A member can still [use up an id's versions](n-retirements-need-no-proof.md), which keeps it on the outage list while it is dark.

## Test

`TestARetirementByAMemberCanBeUndone` in lab/sim.
