# The manual's last step for an embedded gateway could strand it

Status: fixed.

## Found by
A model testing the operator's tools.

## How it showed
A program with no data folder took step 3 before its seeds had. It was out of the directory until one of them did.

## Cause
The manual had it return to its seeds' usual port, where the old release still ran.

## Fix
The manual has it keep each seed at both ports until they have finished.

## Cost
None.

## Tried in vain
Nothing.

## Test
None in the suite, since only the manual changed. The tester's script was run again with the new step.
