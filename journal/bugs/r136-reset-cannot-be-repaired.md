# A reset could not be resumed or repaired

Status: fixed.

## Found by
A model testing the forwarder.

## How it showed
A consumer that followed the manual ended with a wrong list after a lost or late reset, a later run with `--from-now`, or a late subscription.

## Cause
Restated events kept their old cursors, an epoch was sent though it could not be saved, and an empty cursor passed for a first run.

## Fix
An epoch is saved first, and a reset saves its progress. Its messages have the cursor before all events. Each new connection repeats the epoch's first message and its last safe one, so a consumer sees a loss and reads from the start. What is unsent when a connection closes is discarded.

A consumer that misses the first message with no new connection, as when it is restored itself, needs the new rule 1, which forgets the cursor. Not tried: a state file that is restored while a webhook still works on a first message, or twice within one run of the agent.

## Cost
A full disk holds up a new epoch. Mending a reset reads the whole history.

## Tried in vain
Only on paper: keeping the epoch when both programs restart, which looks just like a restore of both. And having the agent restate all the dark at each start, by which a crash loop would flush the history.

## Test
`TestAnyLostPartOfAResetCanBeFetched`, `TestAResetGoesOnWhereItWasBrokenOff`, `TestNoEpochIsSentBeforeItIsSaved`, `TestFromNowLeavesOutNothingOnALaterRun`.
