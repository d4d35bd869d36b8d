# A center that loses power as it retires hides a run beyond the cut

Status: fixed.

## Found by
[The search](../recorder.md#the-searches-of-the-keeper) with slow disks, on seed 410494.

## How it showed
In simulation. A center on the small side retires a gateway that runs on the large one, and loses power while it saves that. Its neighbors have the retirement. The large side then loses power, and after the heal the gateway stays retired.

## Cause
A center that is cut off [says since when it has not seen the gateway](r001-run-that-no-disk-has.md). It said so only at its next tick.

## Fix
That word goes out in the same turn as the retirement.

## Test
`TestSeedsThatHaveFailed` in lab/run/recorded.
