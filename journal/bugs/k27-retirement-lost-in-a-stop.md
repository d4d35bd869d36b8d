# A retirement was confirmed during a stop, and lost

Status: fixed.

## Found by

Two models, testing the outage record and hangs.

## How it showed

`200 {"retired":1}` in the last moments of a clean stop was gone after the restart, in 11 of 15 tries.

## Cause

A write to a closed folder returned nil, and `Retire` did not look whether the node was stopping.

## Fix

A stopping node refuses a change with a retry. The change is made and saved in one turn at the folder, and a closed folder is an error.

## Cost

None.

## Test

`TestANodeThatHasStoppedConfirmsNoChange` in runtime/node.
