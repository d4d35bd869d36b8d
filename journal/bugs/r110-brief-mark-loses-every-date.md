# An outage beside a center turned every date into a span

Status: fixed. [So is the mark itself](n-outage-beside-a-center-marks-it.md).

## Found by

A model testing the doors.

## How it showed

30 of 192 gateways stopped cleanly beside the center with the lowest id. All 31 that were dark became `silent between`.

## Cause

With 11 of its 12 neighbors gone, the center marked itself for 5 s, and the record took any mark for a cut.

## Fix

A mark that ends within 15 s, and is the only break in the watching, widens only the dates of those that fell silent with it. If any gateway then returns in the same run, it was a cut after all.

## Cost

A run that begins and ends within so brief a cut, which no other gateway outlives, is missed.

## Tried in vain

Going by the length of the mark alone. The random play of runtime/ledger then found false dates in 8 plays of 600. Sparing only a mark under which the watch had no list: a real center mostly has one.

## Test

`TestAnEarlierOutageLosesItsDateOnlyToACutThatMayHaveHiddenAReturn` in runtime/ledger.
