# A fleet can retire only 98,304 different ids in its life

Status: limit. It is a stated size, and has no proof.

## Found by
A model that [compared the manual with the brief](differences.md).

## How it showed
Beyond that, `--retire` of a new id is refused with a clear error, and changes nothing. An id that was retired and has returned still counts.

## Cause
Every gateway holds every entry, and none is ever dropped.

## Fix
None was built. A gateway's memory is bounded, so after enough ids some entry must go. If that is a retirement, a confirmed decision is lost.
If it is an undoing, take two runs in which a disk returns after years with that id's retirement. In one the fleet had undone it. In the other it was confirmed behind a cut, and never spread. The fleet's state is the same, and the second must stand, so a restore would bring an undone retirement back.

A higher cap only moves the limit, and costs 40 bytes and a note for each id on every gateway.

## Cost
None.

## Tried in vain
Not built: letting undoings expire, for the reason above.

## Checked by a second reader, a model

The argument holds only for the present register. A signed epoch that restates what still holds would let undoings lapse, since an entry of an older epoch could then be ignored. It could lose a retirement that had never spread, which is no longer confirmed.
That was not built: 3,000 ids a year take 32 years to reach the cap. The refusal is clear, and nothing is lost or answered wrongly, so the cap stands as a stated limit.

## Test
`TestIDsThatAreNoLongerRetiredLeaveRoomForOthers` in runtime/store is marked.
