# A backup that was copied back slowly was called damaged and cut off

Status: fixed.

## Found by

A model testing the fixes of the outage record.

## How it showed

A copy that took 3 s under a running agent brought back none of 6 retirements, and the list was incomplete for a day.

## Cause

The agent read the first part, and replaced the file under the copy.

## Fix

A file that appears and is not whole is left alone until it is whole, has not changed for 10 s, or the agent stops.

## Cost

Meanwhile the record is not saved, `cannot_save` is raised, and a retirement is not confirmed. Real damage under a running agent is told of 10 s later.

## Test

`TestABackupIsLeftAloneWhileItIsCopiedBack` in runtime/store.
