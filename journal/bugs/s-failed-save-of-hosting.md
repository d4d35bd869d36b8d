# A host that could not save its leaves did not warn

Status: fixed.

## Found by
A model that reviewed the code.

## How it showed
By reading: the failure was only logged, and raised no `cannot_save`.

## Cause
That file had no place in the folder's health.

## Fix
It has one.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAHostThatCannotSaveItsLeavesSaysSo`.
