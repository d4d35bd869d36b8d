# The earlier of two decisions can stand if each side of a cut loses power

Status: impossible. It is fixed where the two agents' clocks are right.

## Found by

A model testing [the fix for decisions that cross](r104-decisions-that-cross.md).

## How it showed

One side lost power, and then decided twice about a gateway. The other decided once, later, and then lost power. The first side's retirement stood, and hid a dark gateway.

## Cause

Nobody is left on the timeline of the later decision, so only the versions order the two.

## Fix

Where two decisions are on different timelines, and no age tells their order, their dates do. A retirement must be 5 s later. A gateway that can tell otherwise gives the later one a version from `beyondDates` on, so a wrong clock overrules no order that anybody knows.
A run that comes to light from a disk is now dated from its retirement, and not by the day of that.

No fix exists if the clocks are wrong too. Swap the order of the two decisions, make the power cuts longer or shorter to match, and shift one clock by as much: every disk and datagram is the same.

## Cost

In that case a wrong clock now chooses, where the number of decisions did.

## Tried in vain

[Letting an undoing win](../returns.md), which lost confirmed retirements.

## Test

In protocol/register, `TestTheLaterDecisionStandsIfEachSideOfACutLosesPower`, `TestNoDateOverrulesAnOrderThatIsKnown` and `TestARunThatComesToLightLateIsNotDatedAfterTheNextRetirement` pass. `TestTheLaterDecisionStandsIfEachSideLosesPowerAndTheClocksAreWrongToo` is marked.
