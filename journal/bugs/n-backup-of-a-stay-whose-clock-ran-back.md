# A backup from an earlier release overrules what that release did after its clock ran back

Status: open.

## Found by

The record's random histories. It was not tried on real agents.

## How it showed

Under 0.3.0 or 0.4.0 a backup is made, the clock is set back, and a retirement is made or undone. The upgrade comes before the clock has caught up. A later restore of that backup can overrule the change.

## Cause

Only their dates put two files of one stay in order.

## Fix

In part. A file whose last date is still in the future yields to what was decided by the present clock.

## Cost

None.

## Tried in vain

A running agent kept all its retirements against any such file. A tester then restored two backups in order, with every clock right, and [the older won](n-stay-undoes-what-it-never-had.md).

## Test

`TestABackupOfAStayWhoseClockRanBackOverrulesNothing` in runtime/store is expected to fail. The random histories restore no such backup.
