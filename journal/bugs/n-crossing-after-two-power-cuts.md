# The earlier of two decisions can stand if each side of a cut loses power

Status: open.

## Found by

A model testing [the fix for decisions that cross](r104-decisions-that-cross.md).

## How it showed

One side lost power, and then decided twice about a gateway. The other decided once, later, and then lost power. The first side's retirement stood, and hid a dark gateway.

## Cause

Nobody is left on the timeline of the later decision, so only the versions order the two.

## Fix

None. Without the time of day, the later entry looks just like a backup's, which must overrule nothing. An entry has no room to say which decisions its maker knew of, since 0.6.0 admits no longer note.

## Tried in vain

[Letting an undoing win](../returns.md), which lost confirmed retirements. Going by the dates was not built, since no clock is to order decisions.

## Test

`TestTheLaterDecisionStandsIfEachSideOfACutLosesPower` in protocol/register is marked.
