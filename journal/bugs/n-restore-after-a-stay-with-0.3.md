# After a stay with 0.3.0, a backup of the same boot undoes retirements

Status: fixed.

## Found by

A tester of the outage record and the audit, on real agents.

## How it showed

A gateway died, a backup was made, and the gateway was retired. After a rollback to 0.3.0 and an upgrade, with no reboot, the backup was copied over the running agent. The gateway was dark again (3 runs of 3).
A retirement outlasts a stay with 0.4.0, and one made after the stay holds too. Four random histories also lost one after such a stay, and were not traced.

## Cause

By reading: 0.3.0 rewrites dates of this boot as plain ones, which sort before all of this boot. So the backup's copy of the same death looks like a later one.

## Fix

[The stay is ranked](n-backup-revives-what-0.4-undid.md) after the backup. An entry of lower rank that is no later by the time of day is compared by that, and not by its signs.

## Cost

None of its own.

## Tried in vain

Nothing.

## Test

`TestABackupUndoesNoRetirementAfterAStayWithTheFirstFormat` and `TestTheLastWordOnARetirementStandsThroughAnyStaysCrashesAndRestores` in runtime/store.
