# A backup from an earlier release overrules what that release did after its clock ran back

Status: fixed. A limit stays on the safe side.

## Found by

The record's random histories. It was not tried on real agents.

## How it showed

Under 0.3.0 or 0.4.0 a backup is made, the clock is set back, and a retirement is made or undone. The upgrade comes before the clock has caught up. A later restore of that backup can overrule the change.

## Cause

Only their dates put two files of one stay in order.

## Fix

The file that an upgrade finds is the earlier release's last word, and says who is not retired too: see [the register](../register.md). No backup retires those again, whatever its dates.

## Cost

A backup with a later date can still undo a retirement of those releases, so that the gateway is listed as dark. Two runs leave the same files there: the clock ran back before the retirement, or the upgrade was made on an older backup.
A first fix believed no date, and so broke the second. A backup in an emptied folder counts as a last word, since it is just what a second control center brings to its upgrade.

## Tried in vain

A running agent kept all its retirements against any such file. A tester then restored two backups in order, with every clock right, and [the older won](n-stay-undoes-what-it-never-had.md).

## Test

`TestABackupOfAStayWhoseClockRanBackOverrulesNothing` in runtime/store, with the agent running and stopped.
