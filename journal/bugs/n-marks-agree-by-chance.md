# A retirement that has crossed an undoing can pass for its successor

Status: open.

## Found by

Its author, and the lead's reading of `register/marks.go`.

## How it showed

Only in a test of the rule. It takes all of these:

1. Two agents decide about one gateway without hearing each other, and no steady clock shows the order. So both sides of a cut have lost all power, or the decisions are under 5 s apart.
2. One side undoes a retirement and retires again. The other only undoes it, and is the later.
3. The retirement has the later date, by a wrong clock.
4. Both undoings have drawn [the same marks](../crossing-decisions.md), or the later one was made under 0.6.1, which draws none.

The retirement then stands, and hides the outage. Given the first three, the fourth comes so often:

| Earlier undoings of that id | Of 10,000 |
|---|---|
| 0 | 21 |
| 1 | 52 |
| 2 | 128 |
| 3 | 497 |
| 4 or more | All, as in 0.6.1 |

## Cause

A version has only 15 idle bits, and 0.6.1 admits no longer note.

## Fix

None yet. Once no fleet has 0.6.1, a note can name the undoings that its maker knew, which is exact.

## Tried in vain

Not built: a doubt wherever the marks are used up. Any gateway that was off during a later retirement of such an id would undo that.

## Test

`TestACrossingPassesForASuccessionOnlyByChance` in protocol/register bounds those rates, and marks the last.
