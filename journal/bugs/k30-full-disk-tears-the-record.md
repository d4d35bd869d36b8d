# A full disk cost every stored gap

Status: fixed.

## Found by

A model testing the outage record.

## How it showed

After an append had stopped half way, the next start called the file damaged, dropped all gaps, and exited 3 for a day.

## Cause

A failed append was not cut back, and a torn tail beyond the counted records passed for damage.

## Fix

A failed write is truncated away. Where even that fails, or the power goes, the loader stops at the first fault beyond the counted records, which were never confirmed.

## Cost

None.

## Test

`TestAWriteThatFailsIsUndone` and `TestASaveThatNeverEndedCostsNothingThatWasStored` in runtime/ledger.
