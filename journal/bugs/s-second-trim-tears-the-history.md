# A second trim on a full disk tore the history

Status: fixed.

## Found by
A model that read the code. A test then showed it.

## How it showed
A history had been trimmed in place, and its disk had filled again. More outages were open than at the first trim. After the next trim and a restart, those outages were gone from the history.

## Cause
A trim in place writes a head over the oldest entries, and frees the room behind it. A longer head reaches into that hole, where a full disk takes no bytes. Half a head then stood in place of the old one.

## Fix
The trim first writes the same bytes back, so that the disk makes room or refuses before anything has changed.

## Cost
One more sync for such a trim. A history whose head cannot grow stays untrimmed until the disk has a block free, and warns `cannot_save`.

## Test
`TestAHeadThatHasNoRoomToGrowTearsNoHistory` in runtime/store, whose file system is a stand-in.
