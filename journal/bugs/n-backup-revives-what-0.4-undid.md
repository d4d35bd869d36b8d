# A backup brings back a retirement that was undone under 0.4.0

Status: open.

## Found by

A tester of the outage record and the audit, on real agents.

## How it showed

Retire, back up, roll back to 0.4.0, undo, upgrade, and copy the backup over the running agent: the gateway is retired again, so the outage list lacks a dark one (2 runs of 2). An undoing after the upgrade holds.

## Cause

By reading: `restoreUndoings` carries over only [the undoings that the sealed file had](n-rollback-forgets-an-undoing.md). A gateway that is retired there, and not in 0.4.0's file, gets no mark.

## Fix

None was tried.

## Cost

None yet.

## Tried in vain

Nothing.

## Test

`TestABackupBringsBackNothingThatTheLastReleaseUndid` in runtime/store, which is expected to fail.
