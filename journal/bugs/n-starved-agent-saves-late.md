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
None showed, in noisy runs. A cold start of 3,000 real gateways under load on three cores, which overloads them, had a join p99 of 52 and 53 s before, and of 46 and 51 s after. Of 30,015 requests, 14,311 and 11,805 gave up before, and 6,820 and 13,807 after.

## Tried in vain
Nothing.

## Test
`TestAStarvedNodePutsOffNoSaveOfANewSizeOrNeighbor` in runtime/node.
