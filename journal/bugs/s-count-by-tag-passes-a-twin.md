# The count by a tag passed over a twin

Status: fixed.

## Found by
A model testing clients and connectors.

## How it showed
`status 0/0 --by firmware` exited 0 and said that all had the new firmware, while a twin with the old one ran.

## Cause
`CountByTag` waited for `ErrConflict`, but a page has its conflict in a field.

## Fix
It looks at that field, counts on, and ends with `ErrConflict`.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestCountingByATagGoesOnPastATwinAndReportsIt`.
