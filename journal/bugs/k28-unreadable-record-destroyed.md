# A record that could not be read was overwritten

Status: fixed.

## Found by

A model testing the outage record. A model following the leads that other testers left.

## How it showed

After one run as root, the service could not open `outage`, and replaced it with no copy. A second damage deleted the first `outage.damaged`.

## Cause

The copy was a hard link whose error was ignored, and the kernel refuses a link to another user's file. Its name was used again.

## Fix

Just before the file is replaced, it is linked or else renamed to the first free name of `outage.damaged`, `outage.damaged.2` and so on. If both fail, so does the save, and the agent warns.
Root also gives each file that it creates to the folder's owner, the lock and `runs` included, so a run by hand now costs nothing at all.

## Cost

Damaged copies are never removed by the agent.

## Test

In runtime/store: `TestEachDamagedRecordIsKeptUnderANameOfItsOwn`, `TestARecordThatCanBeNeitherReadNorLinkedIsMovedAside`, and as root `TestARunAsRootLeavesEveryFileToTheFoldersOwner`.
