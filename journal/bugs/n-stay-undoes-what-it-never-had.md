# A record of 0.4.0 undid retirements that it never had

Status: fixed.

## Found by

A tester of the outage record's fixes, on real agents. It was in no release.

## How it showed

After an upgrade, a retirement was lost in four ways:

- The record lay below a mount point, and the card with the retirement came late.
- So it did with the clock an hour behind.
- The record began on a new disk, and the agent was killed before the backup was copied in.
- The rollback had begun from an older backup.

And of two backups of 0.4.0 that were restored in order, the older won. The first fix in turn brought a retirement back that 0.4.0 had undone after a rollback by backup.

## Cause

[The rank of a stay](n-backup-revives-what-0.4-undid.md) presumed an undoing for every gateway, with one exception. A retirement that it had ranked passed for a decision of the running agent.

## Fix

The presumption falls wherever the record shows that it never had the retirement. That is so if this release ranked that above what the stay carried, which the file now keeps.
It is so if a record from another folder has another sighting of the death, or if a record first missed the gateway afterwards. A retirement that another stay ranked is excepted, if the record was watching when it was made. Two files of earlier releases go by their dates alone.
Likewise, a stay keeps no retirement whose end it never had. For that, each decision ranks above all that has been stored.

## Cost

One more record in the file. Ranks run ahead of the clock by 2 s for each save, while decisions come faster than that.
If a rollback begins from an older backup, nothing tells a retirement of 0.3.0 in that from one that is made again.

## Tried in vain

Nothing.

## Test

`TestAStayUndoesNoRetirementThatItNeverHad`, `TestAnUndoingOutlastsARollbackWithABackupThatHadTheRetirement` and `TestOfTwoBackupsOfAnEarlierReleaseTheLaterStands` in runtime/store. The random histories there also stray to an empty folder or an older backup.
