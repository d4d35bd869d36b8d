# With six or more sites heard one way, the fleet denied them with no mark

Status: fixed.

## Found by
A model that tried earlier leads on real agents.

## How it showed
Twelve sites of two were heard by a fleet of 30, and got nothing back. 687 of 849 lookups were `not_found` and unmarked.

## Cause
A gateway kept eight doubts, and dropped the oldest for a new one. A dropped word was news again when its echo came, and was passed on again. A simulation of 150 sites did not end in ten minutes.

Reading for the same mistake found four more ways to lose the mark:

- A gateway that joined between two of a site's calls had never heard of it.
- A site of over 32 that was smaller than the fleet was owed no mark at all.
- Any other merge that was under way waived every mark.
- A small site whose ids lay within a large fleet's was taken for a part of that one.

## Fix
There is room for 64 doubts. Any more are joined into one that covers the stretch of all their ids, and only that one is passed on. Nothing is evicted.
Neighbors tell a joiner what they mark, with the time that is left, in the new message Unmerged. Only a large fleet whose roster may still be on its way has its mark waived.
A fleet that still calls 25 s after its first call has failed to merge, so its later calls hold up no answer. They had each caused about 4 s of `retry`.

The first case now has 0 of 1,065 unmarked.

## Cost
While a site of over 32 is heard and cannot merge, every range that touches the stretch of its ids is marked. Beyond 64 sites, so is the stretch of those that did not fit. A joiner does the same for up to 90 s if over 32 ids are unmerged.

## Tried in vain
Nothing.

## Test
`merge/heard_test.go`. The last two of the four ways have no test of their own.
