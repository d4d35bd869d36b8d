# The mark did not return when the retirements that had ended it were undone

Status: fixed.

## Found by
A model that tried the day's fixes on real agents.

## How it showed
The small side of a partition retired the rest, and undid that. It then denied them with no mark. So it did in a second cut, 15 s after a heal had ended the retirements.

## Cause
[The fix for the mark that ended after a day](s-mark-ends-after-a-day.md) lowered the saved size.

## Fix
The retired are taken off each time that the size is read. Only a day in that state lowers the saved one.

## Cost
For that day, a gateway that restarts is marked until it has compared its roster and retirements.

## What is left
Once the ids of the missing have expired, a retirement still lowers the saved size at once.

## Test
`TestTheMarkReturnsWhenTheRetirementsEnd`, which failed before the fix.
