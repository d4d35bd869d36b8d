# Two leaves with one id did not warn

Status: fixed.

## Found by
A model that tried the faults of field networks on real agents.

## How it showed
Lookups had the conflict, but neither leaf warned, and `status 0/0` exited 0.

## Cause
A host told a leaf only of a member with its id.

## Fix
It tells it of any twin, and adds the warning to the status that it gives for the leaf.

## Cost
Twins get full answers in place of ticks'.

## Tried in vain
Nothing.

## Test
`TestTwoLeavesWithOneIDBothWarn`.
