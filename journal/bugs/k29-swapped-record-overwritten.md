# A record that was mounted late or restored was overwritten

Status: fixed.

## Found by

A model following the leads that other testers left.

## How it showed

The record on a late mount was replaced, or written into at the offset of another file. A retirement after a restore was lost.

## Cause

Each save opened the file by name, and trusted it to be the one that had been loaded.

## Fix

The store remembers the file's identity, size and time, and looks at them each second and around each write. Any other file is first merged into the ledger (ledger/merge.go), which is then written whole.
Of two entries, the one that knows of the later run counts. A retirement stands unless the gateway ran after it, or [it has been undone](n-late-mount-brings-a-retirement-back.md). Gaps are the times that neither record watched.
The lock follows the name too, and the other files are written again in a folder that has moved. Those can be learned again, so they are not merged.

## Cost

One `stat` a second while there is a record, and [fewer without](n-late-mount-unnoticed.md). A merge holds both records in memory for a moment.

## Tried in vain

Three rules of the merge gave false dates in the random play, and are gone: raising a death's earlier bound by the other record, dating a death by when the other record had stopped watching, and ordering entries across a step of the clock.
The play then passed 24,000 fresh seeds. On real agents, 200 stops, clean and killed by turns, amid 38,222 confirmed changes lost none.

## Test

In runtime/store: `TestAFolderThatIsMountedLateKeepsItsRecordAndIsLocked`, `TestABackupThatIsCopiedBackUndoesNothingThatWasConfirmed`, `TestAFileThatHasNotBeenReadIsNeverWritten`. In runtime/ledger: `TestNorAmidCutsStandstillsAndFilesThatFailOrAreSwapped`.
