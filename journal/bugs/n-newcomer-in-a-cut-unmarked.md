# A newcomer to a district that is cut off denied the fleet with no mark

Status: fixed.

## Found by
A model checking the recorded history of real agents.

## How it showed
8 of 40 were cut off, with two of the three seeds, and one of them was replaced. It denied the other 32 with no mark, and `range 0/0` and `outage 0/0` exited 0, though all its neighbors warned `partitioned`.

## Cause
With no saved size, and most of its seeds answering, it counted the district as the fleet.

## Fix
A gateway that reaches under three fifths of its fleet tells its neighbors that fleet's size. One that has never counted takes the size that most of its acknowledged neighbors state, and saves it.

## Cost
If the fleet really shrank, a newcomer in the next day is marked for a day of its own. Neighbors of 0.4.0 state nothing, so it takes a majority of later ones.

## Tried in vain
Nothing. The roster's size was not used, since it counts the dead of two weeks.

## Test
`TestNewcomersToADistrictThatIsCutOffSaySoAlsoAfterARestart` and `TestANewcomerDoesNotTakeOneNeighborsWrongSize` in protocol/census.
