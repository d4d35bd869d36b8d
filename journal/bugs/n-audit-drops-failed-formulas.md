# The audit dropped `#N/A` in a list, and an id with thousands marks above the header

Status: fixed.

## Found by

A tester of the outage record and the audit, as a lead.

## How it showed

Neither row was audited or mentioned.

## Cause

The first passed for a comment, and the second for a title.

## Fix

A spreadsheet's error value is a bad row, in a list and above the header. So is a formatted number with as many digits as an id.

## Cost

Error values are known in a few languages only.

## Tried in vain

Nothing.

## Test

`TestWhatASpreadsheetHasLeftOfAnIDIsABadRow` in ways/audit.
