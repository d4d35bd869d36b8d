# A restore wrote an outdated second name over the record

Status: fixed.

## Found by

A model testing the fixes of the outage record.

## How it showed

A backup was made during a rollback to 0d917d4, and copied back with `cp` after the next upgrade. All that had been recorded in the rollback was gone, with no notice.

## Cause

In the backup, `outage.v2` was an older file, since 0d917d4 does not renew it. In the folder it was a hard link to `outage`, and `cp` wrote it last.

## Fix

The second name ends in a random word, which changes whenever the link has been left behind. So an outdated file never has the name of a current link.

## Cost

A listing of the folder at each save of a whole file.

## Test

`TestAnOutdatedSecondNameIsNeverRestoredOverTheRecord` in runtime/store.
