# After a full disk, a little room did not resume saving

Status: fixed.

## Found by

A model testing the fixes of the outage record.

## How it showed

Retirements were refused until there was room for a second whole record.

## Cause

Any failed save, any cut and any start made the next save a whole rewrite.

## Fix

The ledger knows whether more records would bring the file up to date. If so, a save that cannot replace the file adds to it, and the other way round.

## Cost

None. After a merge, damage or a step of the clock, only a whole rewrite will do.

## Test

`TestALittleRoomOnAFullDiskIsEnoughToGoOnSaving` in runtime/ledger.
