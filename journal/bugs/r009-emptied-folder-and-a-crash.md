# Emptying a running agent's folder, and a crash, lose retirements that have not spread

Status: fixed.

## Found by

The author of [the fix for a plain copy](n-crash-after-a-restore.md).

## How it showed

In a test of the store. It takes an agent that has reached no other with a register since it decided, and a crash within a second of the emptying.

## Cause

The folder and the process had the only copies.

## Fix

[A decision is confirmed only once another machine has stored it](../confirming.md). One that no other has is still taken, with exit 3, and the answer says so.

This was once called impossible. That proof assumed that one disk may confirm.

## Test

`TestAConfirmedRetirementOutlastsTheEmptyingOfItsFolderAndACrashOfAll` and `TestACenterThatIsAloneTakesADecisionAndARepeatConfirmsIt` in runtime/node.
