# A feeder's picture had a gap in which the whole fleet was watched

Status: fixed.

## Found by
A model using the status page against real agents.

## How it showed
An agent with `--picture 0/0` was restarted, or frozen for 8 s, while a feeder's picture was open. That picture then said "Not watched before" the restart, above deaths that the agent had witnessed. The API said the same.
The feeder's row also lost its witnessed time. It showed only a span, which began 30 s before the page had last shown the feeder up.

## Cause
While the wide watch is stale, a picture gets a watch of its own, which is synced sooner. A range took its gaps from one watch, that which had vouched for it the longest without a break.

A feeder had only the date that spans a gap. Its gateways kept what was first seen as well.

## Fix
A range's gaps are those of that watch, less each stretch in which another has covered it. A feeder has `first`, and its row gives that, and then how long it may have run unseen.

## Cost
A picture passes over the spans once more.

## Tried in vain
On paper: joining all stretches as a merge of two files does. That sorts them by date, so a boot with a clock that was behind would lose its gap, even with one watch.

## Test
`TestARangeHasAGapOnlyWhereNoWatchCoveredIt` and `TestAFeederKeepsItsWitnessedTimeAcrossAGap` in runtime/ledger.
