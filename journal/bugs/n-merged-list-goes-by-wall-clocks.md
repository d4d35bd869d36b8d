# A wrong clock hides a dark gateway from a merged list

Status: fixed.

## Found by
A second reader, a model, in the cost of [the fix for three sides](n-three-sides-omit-the-unretired.md).

## How it showed
With mock agents on two sides of a partition. One had retired a gateway. The other saw it run and die nine minutes later, but its clock was an hour behind. The client's list was complete, and lacked the gateway. The heal mends that.

## Cause
`unretired` in the client compares one agent's `retired_at` with another's dates, which are both times of day.

## Fix
The client bounds each agent's clock by the `Date` of its answer. If the retiring agent's is surely ahead of another's, the retirement must be later by that much more.

## Cost
While clocks differ, a gateway that was retired soon after its death may be listed until the heal. A difference of under about a second and a round trip is not seen. Nor is the clock of a third agent that made the retirement, if the client does not ask it.

## Tried in vain
Nothing.

## Test
`TestAWrongClockHidesNoOutageFromAMergedList` in client.
