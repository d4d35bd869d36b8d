# Records that were read beyond the counted ones could be lost without notice

Status: fixed.

## Found by

The random play in runtime/ledger, at seed 91002155.

## How it showed

A save ended before the first line was updated. The next run showed its records, saved nothing, and after damage to them said nothing of the loss.

## Cause

A fault beyond the counted records passes for a save that never ended.

## Fix

A file with records beyond the counted ones is written anew at once.

## Cost

None.

## Test

`TestWhatIsReadBeyondTheCountedRecordsIsSoonCounted` in runtime/ledger.
