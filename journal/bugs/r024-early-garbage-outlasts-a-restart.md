# A size that garbage had swelled outlasted a restart

Status: fixed.

## Found by
The model that made [the first fix](n-early-garbage-swells-the-fleets-size.md).

## How it showed
A gateway counted a neighbor's garbage early in its run, and restarted within 40 s. It then warned `partitioned` in a whole fleet, in 1 simulated fleet of 8.

## Cause
The false size was saved, and only the same run could take it back.

## Fix
Those first counts are held to the size of the roster, which garbage in views does not enter. A roster that is not yet whole, or is merging, sets no limit.

## Cost
None is known.

## Tried in vain
Nothing.

## Test
`TestANeighborsGarbageEarlyInARunLeavesNoMark`, in its case with restarts.
