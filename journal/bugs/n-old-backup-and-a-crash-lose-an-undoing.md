# An undoing was lost after a restore of a backup of 0.4.0 and a crash

Status: fixed.

## Found by

A model testing the fixes of the outage record on real agents.

## How it showed

A gateway was retired under 0.4.0, and the folder was backed up. After the upgrade the retirement was undone. The backup was copied over the running agent, which crashed before it had merged. The gateway was retired again, and the complete list omitted it.

## Cause

A start passed over [the second copy](n-crash-after-a-restore.md) if a file of an earlier release had a later date than any in it. That was meant for a rollback after a crash. But an undoing bears only the date of the retirement, which the backup's watching had outlasted.

## Fix

Such a file now overrules only the copy's retirements. An undoing names the retirement that it ends, so it holds whichever release ran last, and cannot end a later one.

## Cost

None was seen.

## Test

`TestAnUndoingOutlastsARestoreOfTheLastReleasesBackupAndACrash` in runtime/store.
