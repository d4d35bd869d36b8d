# A crash just after a restore lost later retirements

Status: fixed.

## Found by

A model testing the fixes of the outage record.

## How it showed

It was seen once, at 163,000 entries, where the merge takes over 5 s. It repeats every time if the agent is paused, a backup is copied over its folder, and it is killed.

## Cause

The copy writes over `outage` and, through the link, over its second name. Until the merged file was written, later retirements were only in memory.

## Fix

A running agent stores its retirements, and their end by an undoing or a return, a second time, in `outage.retired-WORD`. Each write gives that file a new name, so a backup that lacks a change has no file to copy over it. A start takes from it what `outage` has lost. A clean stop deletes it, so a restore to a stopped agent still goes back to the backup.
A restore that first deletes the folder's files deletes this one too. The agent then writes it again within a second, before it merges. No file in the folder can close that second.

## Cost

One more synced write for each retirement. The copy is rewritten at a start and with the record. Deaths since the backup are not in it: after such a crash they are dated across a gap.

## Test

`TestACrashJustAfterARestoreLosesNoLaterRetirement` and its neighbors in runtime/store, and `TestNorAfterCrashesThatFollowRestores` in runtime/ledger.
