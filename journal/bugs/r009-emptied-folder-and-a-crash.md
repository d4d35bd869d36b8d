# Emptying a running agent's folder, and a crash, lose retirements that have not spread

Status: impossible.

## Found by

The author of [the fix for a plain copy](n-crash-after-a-restore.md).

## How it showed

In a test of the store. It takes an agent that has reached no other with a register since it decided, and a crash within a second of the emptying.

## Cause

The folder and the process had the only copies.

## Fix

None exists while a cut-off agent may confirm a retirement. Take two runs in which it has reached nobody. In one its folder is emptied, and it is killed before its next instruction. In the other it is killed, and then its folder is emptied, as the manual says to do with a spare from a bench.
The machine is left the same, wherever the agent may have kept copies. The second run must forget the retirement, so the first does too.

The agent writes the file again at its next tick, and the manual says not to empty the folder.

## Tried in vain

Not built: confirming only once another gateway has the entry. Nothing could then be retired at a center that is cut off alone, or among gateways of 0.5.0.

## Test

`TestARetirementThatHasNotSpreadOutlastsTheEmptyingOfItsFolderAndACrash` in runtime/store is marked.
