# After a heal, `silent_ms` counted the whole cut

Status: fixed.

## Found by
A model that checked the record of real agents against the promises.

## How it showed
Six of 20 agents were cut off for 30 s, and one of them died just before the heal. Half a minute later, unmarked answers still counted its silence from the start of the cut.

## Cause
The count began at the denier's first missed try. Only [a block with a bridge](r025-silence-counted-from-a-block.md) put that off.

## Fix
It begins no sooner than the last time that a lost peer turned out to be running. Until one has answered it, a denier cannot tell a cut from deaths, and still counts from the cut.

## Cost
After a heal, `silent_ms` starts again from zero, even for a gateway that has long been dead.

## Tried in vain
Nothing.

## Test
`TestSilenceIsNotCountedThroughACutThatHasHealed`. Without the fix it shows 60 s for 31. The case was not played again on real agents.
