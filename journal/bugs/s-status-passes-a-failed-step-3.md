# `authority status` passed a step 3 that had failed

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
Step 3 exited 4 for a revocation that its folder did not list. The status then called step 4 ready, and the thief was back after step 5. It also called step 3 ready while a key file was in use.

## Cause
Nothing told `--drop` from a step that had failed, so the status ignored the unlisted.

## Fix
`--drop` is noted in the folder's list. Without that note, an unlisted revocation keeps step 3 next. A key file in use is an obstacle.

## Cost
A folder whose `--drop` was run by an earlier build must repeat it.

## Tried in vain
Nothing.

## Test
`TestStepThreeStaysNextUntilTheUnlistedAreAdoptedOrDropped`, `TestNoStepIsReadyWhileAKeyFileIsInUse`.
