# An id that only one center's inventory had is dark at the others once it is unretired

Status: fixed.

## Found by

A model testing the operator's tools.

## How it showed

A mistyped id was retired and unretired, and taken out of the inventory. A center with no inventory then listed it.

## Cause

Every id of the register counts as a former member, so that one which the roster has let expire is dark again after an undoing.

## Fix

An undoing says so if its maker has an inventory, had the id as dark before its retirement, and has never seen it run. An agent that has the id only from that retirement then forgets it, and its history has `unlisted`.

## Cost

One bit of an undoing's date. If such a gateway was real, and the rosters have let it expire, an agent with no inventory that began after its retirement does not list it. The one that undid the retirement does.

## Tried in vain

Forgetting an id that the roster has. A model showed that it was then `unlisted` for 30 s. By argument, going by the roster alone would hide a real gateway that is unretired after two weeks.

## Test

`TestAnIDThatOnlyAnotherCentersInventoryHadIsNotDarkOnceItIsUnretired` in runtime/ledger.
