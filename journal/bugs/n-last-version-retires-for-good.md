# A member can retire a gateway for good

Status: fixed.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

A simulated member wrote one retirement with the highest version, and was revoked. Five minutes later its victim, which ran throughout, was still retired.

## Cause

Any version is admitted, and the one that would undo the highest wraps to zero. A fixed cap only moves that point. The damage outlives the revocation, since every copy keeps it on disk.

## Fix

With certificates the highest version that is admitted is an undoing, so no running gateway stays retired. It rises after each revocation, so the id can be retired again.

## Test

`TestARetirementByAMemberCanBeUndone` in lab/run/sim.
