# A late mount or a restore brought back a retirement that had been undone

Status: fixed.

## Found by

A model testing the fixes of the outage record.

## How it showed

Old files lay beneath the mount. After one late mount, a dark gateway was retired again for good, and the complete list omitted it.

## Cause

Only the process that had undone a retirement knew of that.

## Fix

A dark gateway's entry keeps the date of the retirement that was undone, negated, in the place of `RETIRED_AT`. It overrules any retirement up to that date. 0d917d4 reads it as no date.

## Cost

0d917d4 does not record an undoing, and drops the date at a reboot. Two retirements are put in order by [their ranks](n-retirements-ordered-by-the-clock.md).

## Test

`TestOfARetirementAndItsUndoingTheLaterStandsInWhicheverFile` in runtime/store.
