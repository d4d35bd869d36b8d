# A wrong clock hides a dark gateway from a merged list

Status: open.

## Found by
A second reader, a model, in the cost of [the fix for three sides](n-three-sides-omit-the-unretired.md).

## How it showed
With mock agents on two sides of a partition. One had retired a gateway. The other saw it run and die nine minutes later, but its clock was an hour behind. The client's list was complete, and lacked the gateway. The heal mends that.

## Cause
`unretired` in the client compares one agent's `retired_at` with another's dates, which are both times of day.

## Fix
None yet. The client could shift each agent's dates by the `Date` of its answer, and list a gateway within the error of that.

## Test
`TestAWrongClockHidesNoOutageFromAMergedList` in client is marked.
