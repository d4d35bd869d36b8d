# A watch that had ended left its searches behind

Status: fixed.

## Found by
A tester of the clients suspected it. It was then shown in a test, and not on real agents.

## How it showed
After a watch of 200 single ids was closed beside another, its searches went on.

## Cause
Closing forgot the members, but not the ranges that were still to be listed, nor the searches under way.

## Fix
Both are given up as far as no other watch needs them.

## Cost
None.

## Test
`TestAWatchThatEndsLeavesNoSearchBehind`.
