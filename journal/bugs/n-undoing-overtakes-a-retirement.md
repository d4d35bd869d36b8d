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

## Cost
That wait, for a range or a mistyped id. News that takes longer, as across a partition, is still passed over, and the command says that it has undone none.

## Tried in vain
On paper: to write an undoing for an id that is not known to be retired would list every mistyped id, [as it once did](n-unretired-typo-is-dark-everywhere.md).

## Test
`TestAnUndoingRightAfterAConfirmedRetirementIsNotLost` in lab/run/recorded.
