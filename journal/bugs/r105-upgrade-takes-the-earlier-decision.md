# An upgrade lost a retirement, or brought an ended one back

Status: fixed. Where release 0.5.0 left no date, the gateway is dark, with a notice.

## Found by

A model testing what is stored.

## How it showed

After an upgrade, a retirement under 0.5.0 yielded to any older decision of 0.6.0. And one that a return or an operator had ended came back, so that complete lists lacked a dark gateway.

## Cause

The ranks of 0.5.0 were taken for versions. They are Unix times for retirements, the next free number for undoings, and counts after a rollback. Every count of 0.6.0 beat every time.

## Fix

Each decision of 0.5.0 enters the register with a date and a mark, and is ordered against any other by the dates. A retirement has its own.
An undoing gets the latest date that its file allows: that of a run after its rank, or of a retirement with a higher rank, or else the file's last. A retirement that yields to one is logged.
A decision that knowingly follows one with a later date takes a version from `beyondDates` on. No date overrules that, so a wrong clock cannot bring the old one back.

## Cost

A retirement is set aside if another center undid its own under 0.5.0, and was upgraded only after it. No fix exists for that. Let B retire at 0 s, and A at 10 s. B's file is the same whether it undoes at 5 s or at 20 s, since the undoing gets the rank of 2 s in both.
The file's own time counts, unless `outage.begun` shows that the folder was copied without its times. In such a copy it still counts if that center was cut off or watched nothing, and can then set a later retirement aside.
Otherwise the last date that is noted must do. That is too early for a center that heard nobody from its undoing until the copy, whose bytes are those of one that stopped when it was isolated.
What 0.6.0 has already merged wrongly stays so. A retirement is also set aside if 0.5.0 made it on a restored file that is older than the undoing in the same folder.

## Tried in vain

Going by the dates for a backup's retirements too. With wrong clocks, 9 of 2,003 plays of `make rollback` then failed. And without a mark on the undoings that the register has, they passed for new ones after a rollback.

## Test

`TestTheLaterOfDecisionsAndRunsStandsAndEachOutageIsListedOnceOrLiesInAGap` and `TestAnUndoingAtAnIsolatedCenterIsDatedByItsFileUnlessThatWasCopied` in runtime/store, and `make rollback`.
