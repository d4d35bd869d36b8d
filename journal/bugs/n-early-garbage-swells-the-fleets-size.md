# Garbage at one gateway got healthy neighbors marked for a day

Status: fixed.

## Found by
A model testing the core's fixes on real agents.

## How it showed
In the first 30 s of their run, neighbors of a gateway that held garbage saved a size of 27 to 52 for a fleet of 12. They then marked their answers `partitioned`, also after a restart.

## Cause
In that time a single count is taken if the gateway is stable. Junk in a neighbor's view swells the count, and need not disturb that.

## Fix
A size from such a count is taken back if four audits fall well short of it, while no neighbor has been given up and few have left. The size that was saved before stays. That is repeated if the junk drains in steps.

## Cost
A restart within about 40 s of the garbage, or a neighbor's crash before then, still kept the false size, until [a later fix](r024-early-garbage-outlasts-a-restart.md).

## Tried in vain
Nothing.

## Test
`TestANeighborsGarbageEarlyInARunLeavesNoMark`.
