# A rollback to 0.3.0 dropped gaps, dates of retirements and the fleet's size for good

Status: fixed.

## Found by

A model reviewing tests that had been loosened.

## How it showed

Release 0.3.0 takes the seals for damage, and replaces the files with ones that say less. The record stayed incomplete for a day, even after upgrading again.

## Cause

It has no place for those facts, and nothing else kept them.

## Fix

`outage` and `fleet` each have a hard link, `outage.v2-WORD` and `fleet.v2-WORD`. Since 0.3.0 replaces files by renaming, those stay. If a file is of version 1 and its link is sound, the two are merged, and what 0.3.0 has changed meanwhile counts.
The loss that 0.3.0 noted is withdrawn, unless it had recorded anything before then, which shows a later and real one.

## Cost

None on disk. While 0.3.0 runs it still warns, and shows no gaps. On a file system without hard links, nothing comes back. If 0d917d4 ran between this release and 0.3.0, the link is outdated, and [the loss is told of for a day](n-two-rollbacks-drop-dates.md).

## Tried in vain

No file serves both earlier releases without a warning, by their readers' code. 0.3.0 refuses any further line or field, and 0d917d4 finds gaps and dates only in those.
So the rehearsal cannot forbid the warning. It now demands that 0.3.0 keeps every peer, and allows no other damage.

## Test

`TestWhatARollbackDropsIsBackAfterTheNextUpgrade` and `TestTheFleetsSizeIsBackAfterARollback` in runtime/store, and `make rollout`.
