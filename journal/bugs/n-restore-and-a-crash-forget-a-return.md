# A restore and a crash brought back a retirement that a return had ended

Status: fixed.

## Found by

A model testing the fixes of the outage record on real agents.

## How it showed

After a backup, a retired gateway returned and died again. The backup was copied over the running agent, which crashed before it had merged. The gateway was retired again, and the complete list omitted it.

## Cause

A return cleared every trace of the retirement, so the gateway left [the second copy](n-crash-after-a-restore.md).

## Fix

A return ends a retirement [as an undoing does](n-late-mount-brings-a-retirement-back.md): the entry keeps the retirement's date, negated. That lasts through later deaths, restarts and merges, and keeps the gateway in the second copy.

## Cost

The copy keeps each gateway that was ever retired. A return now adds a record to it, and no longer rewrites it. 0.4.0 records no such end.

## Test

`TestAReturnOutlastsARestoreAndACrash` and `TestAReturnThatOnlyAMergeShowsOutlastsARestoreAndACrash` in runtime/store.
