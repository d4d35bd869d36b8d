# A small site stayed marked after a merge, if its tie had been replaced

Status: fixed. It came with [the mark for a whole site](n-site-marked-only-in-part.md), and was in no release.

## Found by
A model testing the core's fixes on real agents.

## How it showed
A site of 5 merged with its fleet of 11 through a new gateway. 2 to 5 were still marked 90 s later.

## Cause
Word of the gateway with the silent seed outlasts its run, and only its own word ended that.

## Fix
It also ends once the gateway reaches twice as many as it did beside that one.

## Cost
A site that doubles by newcomers while its tie is off loses the mark. One that merges with a smaller fleet, to 16 or fewer, keeps it for a day.

## Tried in vain
Nothing.

## Test
`TestASiteThatMergesWithoutItsOldTieLosesTheMark`.
