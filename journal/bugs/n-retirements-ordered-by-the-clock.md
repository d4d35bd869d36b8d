# A restore overruled a later retirement or undoing

Status: fixed.

## Found by

A model reading the outage record, a tester of the operator's tools, and the new random test.

## How it showed

A restore lost a confirmed retirement, or brought back one that had been undone, in four ways:

- The clock had been set since the backup.
- The backup was of 0.3.0, and was put back by `tar` or `cp -a` (3 runs of 3).
- An earlier restore had come with a crash (every run).
- The backup had the gateway as suspect, at a time of a boot with the same id that seemed later than its death (1 seed of 3,000).

## Cause

Retirements were put in order by their dates, and so were deaths, of which a backup may have missed a correction.
A file of version 1 beside a second name always passed for a stay with 0.3.0, whose word is the last.
The second copy's entry was dropped if the file agreed on whether the gateway was retired, though not on which retirement that was.

## Fix

Each retirement has a *rank*, which is its time but always above the one before, and follows no correction. It is stored in bits of the seal that 0.4.0 ignores. Dates of earlier boots show a return only if the run is another. An entry that has the gateway living yields to a retirement that was made, and found it dark, later.
A file of version 1 counts as a stay only if it ends after the sealed one. The second copy's rank is taken in wherever it is higher.

## Cost

About 40 bytes of memory for each retired gateway. What 0.4.0 has rewritten is still put in order by date.
0.4.0 records no end of a retirement, so a backup from before a return that only it saw can retire that gateway again.

## Tried in vain

By reading: a further field is damage to 0.4.0, and the run's upper bits are to 0.3.0. A count of retirements would misjudge a record that began afresh under a late mount.

## Test

`TestTheLastWordOnARetirementStandsWhateverTheClockSaid`, which passed 1,000 seeds, and `TestABackupOfTheFirstFormatOverrulesNoLaterDecision` in runtime/store. Seed 12700786 of `TestNorAfterCrashesThatFollowRestores`.
