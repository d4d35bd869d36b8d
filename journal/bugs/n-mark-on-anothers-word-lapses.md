# A mark that rested on another's word lapsed during the cut

Status: fixed.

## Found by
The fault search: `--mode garbage --shapes heals --seed 400000386`.

## How it showed
Two of ten were cut off. One marked its denials, then for a second did not, and then did again.

## Cause
The long trial of a lossy neighbor kept its count at five. It was marked only by the other's denials, for 3 s after each, and then denied by itself.

## Fix
Such a mark lasts while the gateway's own count stays under three quarters with repair at work. The run failed 25 replays of 60 before, and none after.

## Cost
The first form was measured. With 33 of 100 cut off, 5.4% of the large side's denials are marked, where 4.9% were (8 fleets). With 49 cut off, neither build had an unmarked one in 11,155 (24 fleets).

## Tried in vain
Keeping it under three fifths with repair at rest too. That [stuck on a majority](n-mark-sticks-on-a-majority.md).

## Test
`TestAMarkOnAnothersWordLastsWhileTheCountMayStillFall` in protocol/census.
