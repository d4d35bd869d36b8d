# A backup from an earlier release overrules what that release did after its clock ran back

Status: fixed.

## Found by

The record's random histories. It was not tried on real agents.

## How it showed

Under 0.3.0 or 0.4.0 a backup is made, the clock is set back, and a retirement is made or undone. The upgrade comes before the clock has caught up. A later restore of that backup can overrule the change.

## Cause

Only their dates put two files of one stay in order.

## Fix

No date orders a decision any more: see [the register](../register.md). The file that an upgrade finds is the earlier release's last word, and says who is not retired too. One that appears in the folder later is a backup, and yields to that.

## Cost

Of two backups of 0.3.0 or 0.4.0 that are restored one after the other, the first stands.
Those releases kept no trace of an undoing, so a limit stays, which [the manual](../../docs/record.md#backup-and-restore) states. A folder that holds only such a backup is just what a second control center of that release brings to its upgrade.

## Tried in vain

A running agent kept all its retirements against any such file. A tester then restored two backups in order, with every clock right, and [the older won](n-stay-undoes-what-it-never-had.md).

## Test

`TestABackupOfAStayWhoseClockRanBackOverrulesNothing` in runtime/store, with the agent running and stopped.
