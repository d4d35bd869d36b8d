# A gateway that kept lagging never had a roster, so its outage list was never complete

Status: fixed.

## Found by
A model that reviewed the code, and paused the tests' processes for one second in every three. It did not trace this.

## How it showed
Ten tests on real sockets waited 60 s in vain for a complete picture. P8 covers such a machine.

## Cause
Three places took lag for a moment's load. A starved gateway asked for no stretch of its first roster, and others can cross its ids only through it. One that lagged at all began no pull. One that lagged steadily answered none.

## Fix
Lag alone slows these, and does not stop them. A lagging gateway asks for a stretch at the pace of its lag, compares every 5 s, and gives short answers. A full or jammed link still stops them.

## Cost
A lagging gateway whose roster differs sends one more datagram in 5 s, and gets its answer. That was not measured at 60,000.

## What is left
A lagging gateway still hands out no long page. So a newcomer to a large fleet in which all lag has to wait.

## Test
`TestAStarvedFleetBuildsItsFirstRoster`, which failed before the fix. With the same pauses, the two tests of the root package that had failed passed, in 14 and 41 s.
