# Of two decisions that crossed, the earlier stood, or neither

Status: fixed. [Two power cuts](n-crossing-after-two-power-cuts.md) leave no clock to tell the order, and the gateway is then listed.

## Found by

A model trying leads on real agents. The register's author had listed the plain crossing as a choice.

## How it showed

A gateway was retired on one side of a cut, stopped, and was retired on the other. After the heal both centers listed it as dark. Where a retirement crossed an undoing, the side with more decisions won.

## Cause

Copies merge by version, and then by the lower note, which is the earlier date. The neighbors had seen the gateway run after that one.

## Fix

Every decision has a moment on the timeline, undoings too. A witness gives its undoing the moment of the run. Merging is as before, so that 0.6.0 can share the fleet.
But whoever has two entries in hand, and can tell that the lower is the later, gives it a version above the other. On one timeline the moments tell. On two, a gateway that has known the lower one's timeline holds its moment against the other's age.
A retirement must be 5 s later to overrule an undoing. The driver hears of all those merges as one change.

## Cost

An undoing takes 14 bytes more. Decisions under 5 s apart still go by their versions. So do those where neither moments nor ages tell, as after the two power cuts of [the limit](../limits-checked.md#addresses-and-returns), or against an undoing by 0.6.0 that has lost its age.

## Tried in vain

Not built: another rule of merging. By argument, a copy of 0.6.0 and a new one would then differ for good, and fetch without end.

## Test

`TestAGatewayThatIsRetiredOnBothSidesOfACutStaysRetired` and `TestOfDecisionsThatCrossTheLaterStands` in protocol/register, and `TestTheLaterOfDecisionsAndRunsStandsAndEachOutageIsListedOnceOrLiesInAGap` in runtime/store.
