# A fleet can retire only 98,304 different ids in its life

Status: impossible.

## Found by
A model that [compared the manual with the brief](differences.md).

## How it showed
Beyond that, `--retire` of a new id is refused with a clear error, and changes nothing. An id that was retired and has returned still counts.

## Cause
Every gateway holds every entry, and none is ever dropped.

## Fix
None exists that keeps the other promises. A gateway's memory is bounded, so after enough ids some entry must go. If that is a retirement, a confirmed decision is lost.
If it is an undoing, take two runs in which a disk returns after years with that id's retirement. In one the fleet had undone it. In the other it was confirmed behind a cut, and never spread. The fleet's state is the same, and the second must stand, so a restore would bring an undone retirement back.

A higher cap only moves the limit, and costs 40 bytes and a note for each id on every gateway.

## Cost
None.

## Tried in vain
Not built: letting undoings expire, for the reason above.

## Test
`TestIDsThatAreNoLongerRetiredLeaveRoomForOthers` in runtime/store is marked.
