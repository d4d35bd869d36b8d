# The audit missed ids without their zeros, and took a list's comment for a header

Status: fixed.

## Found by

A model testing the operator's tools.

## How it showed

`2000100000009`, as a spreadsheet saves `0002000100000009`, was lost inside a stray quote or beside the word Total. So was the id of a row that a stray comma had shifted, if it ended in an empty cell. All exited 0. A list under `# sorted by feeder, id` was refused.

## Cause

Beside full ids, any number of under 15 digits passed for a count. Empty extra cells did not count. A comment was known only if it had one cell.

## Fix

A number over the limit of rows is never a count. One with as many digits as the file's ids have after their zeros is an id anywhere. Any extra cell counts. A line that begins with `#` is a header only if other lines have columns.

## Cost

None.

## Test

`TestRowsThatCouldHideAGatewayAreReported`, `TestAnIDThatHasLostItsZerosIsNoTitle` and `TestRearrangedFilesReadWhole` in ways/audit.
