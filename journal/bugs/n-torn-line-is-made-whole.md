# A torn line of the history is made whole, and hides the next event

Status: fixed.

## Found by

[The recorder's search](../recorder.md), on seed 10057.

## How it showed

After a power cut, two events had one number. A reader got the first, and either an error or no word of the second, which was the gap of that power cut.

## Cause

The write had lost only its last byte, the newline. The next run took the line for torn, gave its number to a new event, and began by writing that newline.

## Fix

A torn line is ended with a space before the newline, so its checksum stays wrong.

## Test

`TestALineThatLacksOnlyItsNewlineStaysTorn` in runtime/store.
