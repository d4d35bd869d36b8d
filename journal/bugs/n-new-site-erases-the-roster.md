# A small fleet that returned among many newcomers dropped its rosters

Status: fixed.

## Found by
A model checking the recorded history of real agents.

## How it showed
Five of a fleet of six stopped after the sixth had died, and came back after 16 new gateways had started. Nobody named the sixth as silent, and `outage 0/0` said "0 dark" with exit 0.

## Cause
A stored roster that lacked most of its gateway's neighbors was taken for a bench's. That held for all five.

## Fix
Such a roster is kept if it has most of the seeds that are in sight. A bench's does not have the fleet's seeds.

## Cost
Spares whose seeds are mostly each other keep their bench's ids. A small fleet whose seeds are mostly new still drops its rosters.

## Tried in vain
Nothing. Leaving out the neighbors that are joining was not tried, since a bench's ids would then pass in every mass restart.

## Test
`TestASmallFleetThatReturnsAmongManyNewcomersKeepsItsDead` in protocol/roster.
