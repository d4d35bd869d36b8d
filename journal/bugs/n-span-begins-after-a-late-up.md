# An unseen death's span can begin just after it

Status: open.

## Found by
A model testing the clients.

## How it showed
A watcher was 0.45 s from the fleet. A gateway died while its `up` was on the way, and the watch then ended. The outage's `after` was 0.25 s later than the death, 3 times of 3.

## Cause
The gateway is taken to run at the moment when its word arrives. That one time also shows whether it has run since a retirement.

## Fix
None. The record would need two times for each gateway.

## Cost
None.

## Tried in vain
[Taking it to have run 3 s earlier](n-span-begins-after-a-late-up.patch) gave true spans on real agents, 3 of 3. But a run just after a retirement then no longer ended that, which hides an outage: `TestACenterThatSawARunEndsTheRetirementThatItHearsOfLater` failed.

## Test
`TestAnUnseenDeathsSpanBeginsBeforeTheLastUpArrived`, expected to fail.
