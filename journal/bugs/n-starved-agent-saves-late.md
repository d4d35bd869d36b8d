# An agent that is short of CPU saves the fleet's size and new neighbors late

Status: fixed.

## Found by
A model that checked the manual against the code.

## How it showed
By reading. The manual promises that the fleet's size is saved within a second, and a new neighbor within 30 s. A starved agent puts such a save off ten times, by 1 to 3 s each. A power cut meanwhile leaves it the older size and roster.

## Cause
`putOffSave` leaves a starved processor to the protocol, whatever the save holds.

## Fix
A save that has a new size or neighbor is not put off for that. Starved gateways of one process still save one at a time.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAStarvedNodePutsOffNoSaveOfANewSizeOrNeighbor` in runtime/node.
