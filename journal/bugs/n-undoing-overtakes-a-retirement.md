# An undoing that overtook its retirement changed nothing, and exited 0

Status: fixed.

## Found by
`TestTwoCentersAgreeAndWhatARestoredOneDecidesStands`, which failed in 2 of 1,750 runs on a full machine.

## How it showed
One agent confirmed a retirement, and another was at once asked to undo it. That one undid none, with no error. The retirement then arrived, and hid the outage.

## Cause
A retirement is confirmed by one other disk, which is before it has spread.

## Fix
An undoing first waits 2 s and six round trips for news, and up to 5 s while its agent is fetching. If that still is, and nothing was undone, it exits 3. It does not wait for one id that the agent has as retired.

News that takes longer, as across a partition, was still passed over. So an undoing of one id is now written even if that is not retired here, unless it is seen to run or the fleet does not have it. The usual rule then settles which was the later.

## Cost
That wait, and an entry of the register for that id, whose row then has `unretired_at`. An undoing of a range still passes over what has yet to arrive, and says how many it has undone.

## Tried in vain
On paper: to write an undoing for any id would list every mistyped id, [as it once did](n-unretired-typo-is-dark-everywhere.md).

## Test
`TestAnUndoingRightAfterAConfirmedRetirementIsNotLost` and `TestAnUndoingBeyondACutEndsAnEarlierRetirementAndNoLaterOne` in lab/run/recorded.
