# A feeder's fade had answers marked `partitioned`

Status: fixed. 0.6.0 has it too.

## Found by
A model testing the core's fixes on real agents.

## How it showed
A feeder of a fleet of 30 faded for 1.3 s. For about 3 s, some answers were marked: 9 and 14 of 2,525.

## Cause
The gateways in the fade presumed their neighbors dead, so their counts fell under half. That began a cut, whose mark lasts through a heal.

## Fix
For 3 s after the count of a whole fleet has fallen, and until a verdict, no cut begins. An answer that leaves out an id of the roster is still marked then, so no denial loses its mark.
In 12 simulated fleets of 12 to 60, with fades of 1.4 s, no answer was marked. On real agents, none of 2,530 was.

## Cost
In a true cut, the denial of an id that never ran, and a watch's `synced`, get the mark up to 3 s later.

## Tried in vain
Counting the 3 s from the first neighbor that is presumed dead. Views shrink sooner, and 4 of those fleets had marks.

## Test
`TestAFeedersFadeMarksNoAnswer`.
