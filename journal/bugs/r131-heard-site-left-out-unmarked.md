# A watch, a full last page and the outage list left out a heard site with no mark

Status: fixed.

## Found by
A model testing the core on real agents. Another, which tried leads, found the outage list's form.

## How it showed
A site of 4 was heard one way. Lookups were marked, but 3 of 3 watches were `synced` and 9 of 9 paged lists `complete` with no mark.

## Cause
Each exit asked about other fleets by itself. The watch kept a mark only if the gateway was cut off, and a full page asked only about the ids up to its last.

## Fix
`Merge.Judge` gives one verdict on a list for a range: vouched, marked or withheld. A full page first finds where it ends, and is judged for all of that. Each watch is judged for its own ranges at every pass, and says `stale` and `synced` when the mark changes. The outage list has its watch's mark.

## Cost
A watch's first `synced` waits while a merge that touches its range is under way, for 25 s at most. A list that is already `synced` stays so for up to 10 s of that wait, as for any other doubt.

## Tried in vain
Nothing.

## Test
`TestAFullLastPageBeforeAHeardSiteIsMarked` and `TestAWatchIsMarkedWhileItLacksAHeardSite`.
