# An unseen death's span can begin just after it

Status: fixed.

## Found by
A model testing the clients.

## How it showed
A watcher was 0.45 s from the fleet. A gateway died while its `up` was on the way, and the watch then ended. The outage's `after` was 0.25 s later than the death, 3 times of 3.

## Cause
The gateway is taken to run at the moment when its word arrives. That one time also shows whether it has run since a retirement.

## Fix
It is taken to have run 3 s earlier, but after its last outage. Retirements add that time back, so they still go by the arrival. The file is unchanged.

## Cost
Such a span is up to 3 s longer. Where the last sign of life was no `up`, a retirement now yields to a run that ended up to 3 s before it.

## Tried in vain
Using the earlier time for retirements too. A run just after one then no longer ended it, which hides an outage.

## Test
`TestAnUnseenDeathsSpanBeginsBeforeTheLastUpArrived`, and `TestACenterThatSawARunEndsTheRetirementThatItHearsOfLater`.
