# The audit lost rows to ditto marks, and passed over ids in other columns

Status: fixed.

## Found by

Testers of the clients and of the audit.

## How it showed

Each of these exited 0 with a dead gateway in the file:

- With `"` as a ditto mark at the end of a line, every second row was swallowed.
- A column named `Feeder Gateway ID` was not mentioned.
- Nor was a second column's `02010000000000a2 (spare)`.

An audit whose agent stopped midway also exited 4, where the manual says 3.

## Cause

Cells were trimmed before they were searched for line breaks. Any column with `feeder` in its name was excepted. Only a whole cell counted as an id.

## Fix

Cells of several lines are searched as they were written. A column about feeders is excepted only for ids that end in 16 zero bits. Ids among words make the file ambiguous too, unless they stand in the midst of a column of remarks, which gives a note. An audit that ends early is a retry.

## Cost

More files need `--column`.

## Test

`TestDittoMarksLoseNoIDWithoutAWord`, `TestRowsThatCouldHideAGatewayAreReported`, `TestOtherColumnsStopNoAuditIfTheyHideNoGateway`, `TestAnAuditWhoseAgentStopsMidwayIsUndecided`.
