# Retired leaves ended the mark of a long partition

Status: fixed.

## Found by
A model that read the code. A simulated fleet then showed it.

## How it showed
8 members of 40 had been cut off for so long that their roster had lost the other ids. Once 40 leaves were retired, none of the 8 said `partitioned` any more. So they denied the other side with no mark.

## Cause
With those ids gone, each new retirement is taken off the fleet's size, since only the missing can be retired. But the size counts no leaves.

## Fix
Retirements of ids in the list of leaves do not count.

## Cost
None. An id that was only ever in an inventory still counts, since no member can tell it from one that has expired.

## Test
`TestRetiredLeavesEndNoMark` in protocol/census.
