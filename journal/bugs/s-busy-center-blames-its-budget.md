# A busy center blamed its budget

Status: fixed.

## Found by
A model that tested the core on real agents.

## How it showed
A center was asked for 300 feeders a second, with 5% of its budget in use. Lookups that ran out of time said "overloaded", and it warned `over_budget`.

## Cause
Such a center lets ranges gather for a round, by choice. All time with anybody in the lobby counted as a shortage.
A range with a very short timeout was also refused as overloaded while others were gathering.

## Fix
Only requests that wait for room count. A hurried range begins at once if there is room.

## Cost
None.

## Test
`TestACenterThatGathersFeedersByChoiceDoesNotBlameItsBudget`.
