# Dates were false after a virtual machine's pause, and just after a heal

Status: fixed.

## Found by

The project's own notes.

## How it showed

A machine that was paused with its clocks, and then set right, had all dates of that boot moved by the pause. A gateway that died after a heal, before it was found again, was dated no later than the heal.

## Cause

A step of the time of day was always taken for a correction. A heal moved dates once.

## Fix

A step ahead of 5 s or more may be either, and the ledger gets the same readings in both cases. So each date of the boot keeps its earlier bound and moves its later one, and is no longer `witnessed`. The hour before the step counts as a gap.
Steps back, and steps of over five years, are still followed exactly. After a heal or such a step, the dates of those that are still dark move on for 40 s.

## Cost

A gateway whose clock was slow at boot shows what it saw before the correction as "between" the wrong time and the right one. Before, that was exact.

## Tried in vain

Nothing else tells the two apart. The core does not learn that its neighbors gave it up while its clock stood still, and the kernel's word that the clock was in sync is missing where a hypervisor sets it. Both were judged by reading, and not built.

## Test

`TestNoDateRestsOnATimeInWhichTheGatewayCouldNotBeSeen` and the random play in runtime/ledger. `TestDatesFollowACorrectionOfTheClock` in runtime/node.
