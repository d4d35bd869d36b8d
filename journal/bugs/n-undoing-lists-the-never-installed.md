# An undoing at a center with a new disk lists a gateway that was never installed

Status: limit. It is fixed, but for a retirement that was made under 0.6.1.

## Found by

A model testing 0.6.1 with real agents.

## How it showed

Center A's inventory had an id that was never installed, and it was retired there. A got a new disk, and later undid that. A center with no inventory then listed the id as dark.

## Cause

Only the undoing said that an id had come from an inventory alone, and its maker judged that by having had the id as dark before the retirement. A new disk has not.
The same happened if the undoing was made at a center with no inventory.

## Fix

The first retirement says so, in the bit that undoings already had, and each later decision copies it. 0.6.1 ignores that bit in a retirement. A center that knows the id from nowhere else keeps no entry for it.

A retirement of 0.6.1 lacks the bit. To a new disk, its id looks just like that of a true gateway which the roster has let expire, so it is listed.

## Checked by a second reader, a model

Take an id that is in the inventory, and was retired under 0.6.1. In run A it was never installed. In run B it ran, died, and has expired from the rosters. The entry is the same, and no disk that is left knows more.
Run B must list it again when the retirement is undone, so run A does too. An agent that has not seen it run says `never seen`, which is true in both. `TestAnIDThatWasNeverInstalledIsNotDarkOnceAnOlderRetirementIsUndone` is marked for that.

## Test

`TestAnIDThatWasNeverInstalledIsNotDarkWhereverItIsUnretired` in runtime/ledger.
