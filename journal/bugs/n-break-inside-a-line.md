# A connection that broke inside a line ended a batch or a stream

Status: fixed.

## Found by
A model testing the clients.

## How it showed
`lookups` and `range --stream` failed at once, though a break between two lines was asked again.

## Cause
The half line passed for a stranger's answer.

## Fix
A line that has no end and cannot be read is a broken connection.

## Cost
None.

## Test
`TestABreakInsideALineIsAskedAgain`.
