# A rollback to 0.4.0 and then to 0.3.0 drops what 0.4.0 recorded of gaps and dates

Status: fixed. A rollback goes back one release, to 0.5.0.

## Found by

A model testing the fixes of the outage record.

## How it showed

On real agents, after both rollbacks and an upgrade, all three retirements stood. But the one made under 0.4.0 had lost its date, the gap of that stay was gone, and the outage list was incomplete for a day.

## Cause

Release 0.4.0 replaces the file without giving it [a second name](k14-rollback-drops-part-of-the-record.md). Release 0.3.0 then replaces that with one that says less, and keeps no copy.

## Fix

None is possible here: only released programs run between the write and the loss. The notice is true, so it stays.

## Cost

None.

## Tried in vain

By reading: a hard link stays with the file that 0.4.0 replaces, and a symbolic one follows the name to the file of 0.3.0.
A second model confirmed on real agents that 0.4.0 replaces the file within seconds of its start, so not even what it appends reaches the link. Only a hook that the package left behind, to run under those releases, could keep a copy.

## Test

`TestNoDecisionIsLostThroughCrashesCutsClocksRollbacksAndRestores` in runtime/store. The test of two rollbacks in a row is gone with them.
