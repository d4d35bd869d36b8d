# A retirement that has crossed an undoing can pass for its successor

Status: fixed. While gateways of 0.6.1 handle the decisions, the rates below remain, as `docs/upgrading.md` says.

## Found by

Its author, and a second model's reading of `register/marks.go`.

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

Each entry names the last 16 undoings that came before it, by 32 bits of their dates. A retirement that does not name an undoing has crossed it.
The names travel after the entries of a message, and lie in a line of their own in the file, with the version 0. Release 0.6.1 passes over both, and no digest covers them, so a mixed fleet still agrees. An entry that has lost them goes by its marks.

In 80,000 crossings after up to seven earlier undoings, the retirement never stood.

## Cost

16 bytes an entry in memory, and 4 for each name. A disk that was off through 17 undoings of one id, and through a blackout, has that gateway listed again with `order_unknown`. That is the safe way to err.

## Tried in vain

Two names were too few: in 1 of 2,000 runs of the recorder's search, a full disk brought back the third-last undoing, and a good retirement was undone.
On paper: a doubt wherever the marks are used up would undo a retirement for any disk that missed it. A longer note cannot wait for the end of an upgrade, since a rollback reads the same file. A second register of superseded undoings can arrive after the retirement, and so needs a wait.

## Test

`TestACrossingNeverPassesForASuccession`, and the cases with shared decisions of `TestOfDecisionsThatNoClockOrdersTheUndoingStandsAndSaysWhy`, in protocol/register. `TestACrossingThatHasLostItsNamesPassesForASuccessionOnlyByChance` bounds the rates above. `TestARegisterKeepsWhichUndoingsAnEntryFollows` in runtime/store.
