# A hung disk gave a return a late date

Status: fixed.

## Found by
The recorder's author, by reading.

## How it showed
In simulation. A center's disk hung while a retired gateway ran and stopped. Beyond a cut it was retired again. When the disk answered, the return undid that.

## Cause
The center's entry got its moment when it was shared, which waits for the disk.

## Fix
A return is dated by the end of its run.

## Cost
None.

## Test
`TestAReturnThatAHungDiskHeldUpKeepsItsTime` in lab/run/recorded.
