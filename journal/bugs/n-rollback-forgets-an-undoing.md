# After a stay with 0.4.0, a restore brought back a retirement that had been undone

Status: fixed.

## Found by

A model testing the operator's tools.

## How it showed

Retire, back up, undo, roll back, upgrade, restore: the dark gateway was retired again, and the list complete without it.

## Cause

Release 0.4.0 rewrites the file without the mark of an undoing.

## Fix

The marks are taken from the second name that it leaves behind.

## Cost

One more file is read at that upgrade. What is undone while 0.4.0 runs has no mark, so an older backup still brings that back.

## Test

`TestAnUndoingOutlastsAStayWithTheLastRelease` in runtime/store.
