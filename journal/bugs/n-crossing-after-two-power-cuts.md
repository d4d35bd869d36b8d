# The earlier of two decisions can stand if each side of a cut loses power

Status: fixed. The order cannot be known, so the gateway is listed.

## Found by

A model testing [the fix for decisions that cross](r104-decisions-that-cross.md).

## How it showed

One side lost power, and then decided twice about a gateway. The other decided once, later, and then lost power. The first side's retirement stood, and hid a dark gateway.

## Cause

Nobody is left on the timeline of the later decision, so only the versions order the two.

## Fix

0.6.1 went by the dates, so wrong clocks could hide the gateway. Swap the order of the two decisions, make the power cuts longer or shorter to match, and shift one clock by as much: every disk and datagram is the same.
So now [the undoing stands](../crossing-decisions.md), and the list says why.

## Cost

With right clocks, a retirement that was the later must be made again.
The dates still decide [where gateways of 0.6.1 have handled the decisions](n-marks-agree-by-chance.md).

## Test

In protocol/register, `TestOfDecisionsThatNoClockOrdersTheUndoingStandsAndSaysWhy`, `TestNoOldDiskUndoesARetirementThatCameOfItsUndoing` and `TestAnOrderThatWasKnownOutlastsABlackout`.
