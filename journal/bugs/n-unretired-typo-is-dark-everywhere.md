# An id that only one center's inventory had is dark at the others once it is unretired

Status: open.

## Found by

A model testing the operator's tools.

## How it showed

A mistyped id was retired and unretired, and taken out of the inventory. A center with no inventory then listed it.

## Cause

Every id of the register counts as a former member, so that one which the roster has let expire is dark again after an undoing.

## Fix

None. An entry would have to say that its maker has only an inventory to go by. Retiring the id again takes it off the lists.

## Tried in vain

Nothing was built. By argument, going by the roster alone would hide a real gateway that is unretired after two weeks.

## Test

`TestAnIDThatOnlyAnotherCentersInventoryHadIsNotDarkOnceItIsUnretired` in runtime/ledger is marked.
