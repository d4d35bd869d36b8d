# A start misjudged the second copy of the retirements

Status: fixed.

## Found by

A tester of the operator's tools.

## How it showed

- The power failed just after a backup was copied over the running agent, which left `outage` empty. The start ignored the whole second copy and deleted it: 0 of 3 retirements were left. It showed once in 97 random power cuts.
- After a crash and a rollback to 0.3.0, the next upgrade undid a retirement that was made there.

## Cause

A file with no sound record names no network, so it passed for an earlier release's, and the loss that had just been noted for its last date. So that release seemed to have run since the copy was written.
The copy's dates were of this boot, which count as later than any of 0.3.0, so its older undoing looked like a return.

## Fix

Only dates that were read count, and a file overrules the copy only for gateways that it has. The copy yields wherever the file knows of a retirement of a higher [rank](n-retirements-ordered-by-the-clock.md).

## Cost

None. Without hard links, nothing ranks a retirement of 0.3.0, so the second case remains there.

## Test

`TestTheSecondCopyMakesUpForARestoreThatAPowerCutHasLeftUnreadable` and `TestTheSecondCopyUndoesNoRetirementFromALaterRollback` in runtime/store.
