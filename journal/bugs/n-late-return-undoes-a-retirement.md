# A center whose disk had hung undid a later retirement

Status: fixed.

## Found by

[The search](../recorder.md) with hung disks, in 1 of 2,000 runs.

## How it showed

A retired gateway ran and died while one center's disk hung. Another center retired it again, and that was confirmed. When the disk answered, the gateway was dark again at both.

## Cause

The list notes a return at once, but the fleet is told only within a save. The core dates a new entry when it gets it, so the old return passed for the later.

## Fix

A return is dropped if the register has moved past its version meanwhile. The list still tells the core when it last saw each retired gateway run, with the true time.

## Test

`TestAReturnThatAHungDiskHeldUpUndoesNoLaterRetirement` in lab/run/recorded.
