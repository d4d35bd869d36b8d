# `outage FROM TO` read two short ids as one

Status: fixed.

## Found by
A model testing the clients in the last round.

## How it showed
`outage 01010000 0101ffff` said "0 dark" with exit 0, while `range` and `watch` read the same words as a range with two dark.

## Cause
The arguments were joined, and tried as an id first. These have 16 digits in all.

## Fix
Two arguments are the ends of a range. The page's box has no arguments, so it says when it has read two groups as one id, and offers the range.

## Cost
An id in two halves must be quoted, except after `--retire` or `--unretire` without `--yes`.

## Tried in vain
Nothing.

## Test
`TestTwoArgumentsAreARange`, `TestANameThatIsOnlySpelledLeavesTheLayoutAlone`.
