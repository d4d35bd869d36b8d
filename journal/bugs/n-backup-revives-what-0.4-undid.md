# A backup brings back a retirement that was undone under 0.4.0

Status: fixed.

## Found by

A tester of the outage record and the audit, on real agents.

## How it showed

Retire, back up, roll back to 0.4.0, undo, upgrade, and copy the backup over the running agent: the gateway is retired again, so the outage list lacks a dark one (2 runs of 2). An undoing after the upgrade holds.

## Cause

Releases 0.3.0 and 0.4.0 keep no rank and no trace of an undoing. Each earlier fix guessed at one thing that a stay could have done.

## Fix

One rule replaces those guesses: a file of an earlier release is one decision on every gateway in it, ranked at its last date. Who is not retired there gets the end of a presumed retirement.
A range record that those releases carry on has the highest rank, so a stay ranks after all before it even if its clock was behind.
A presumed end undoes nothing [where the record shows that it never had the retirement](n-stay-undoes-what-it-never-had.md).

## Cost

The second copy also has every gateway that was known at the upgrade, so a start or a rewrite stores up to twice as much.
If 0.3.0 or 0.4.0 made a retirement and then lost it, to a bug or an older backup, that counts as an undoing. Only a restore to a stopped agent brings it back.

## Tried in vain

Ranks from dates that had followed a correction of the clock failed 62 of 3,000 histories with wrong clocks, against 33 with the dates as written. [One case is left](n-backup-of-a-stay-whose-clock-ran-back.md).

## Test

`TestABackupBringsBackNothingThatTheLastReleaseUndid` and `TestTheLastWordOnARetirementStandsThroughAnyStaysCrashesAndRestores` in runtime/store. The second plays stays with all three releases, crashes, reboots, backups and restores. Before the fix it failed 73 of 500 seeds with right clocks, and 119 of 500 with wrong ones.
