# A down between slow neighbors is dated after the death

Status: fixed.

## Found by
A model that tested [the fix for outages that were counted from their verdict](s-outage-counted-from-its-verdict.md), on real agents.

## How it showed
A feeder lost power for 22 s, and the two gateways beside it were slow. Its downs had an `after` up to 7.3 s later than the death at a round trip of 2.4 s, and up to 3.8 s at 1 s. With 10% loss it was up to 1 s. `down_after=21s` dropped 2 of 8 such outages.

## Cause
A trace showed two. The gateways inside the feeder were dated by when the center began to doubt their stretch, which was 8.3 s after the death. The edge's word of how long it had tried in vain counted only for the one beside it.
That word also left out a round trip: the dead gateway's last Sync was on the way for half of one, and so was the news.

## Fix
The edge adds its round trip to that word, and the center dates the whole stretch of doubt by it. The doubt keeps its own start for all else, so no watch goes stale sooner.

## Cost
A death that is in doubt together with an earlier one gets that one's `after`. The edge needs this release for the round trip.

## Tried in vain
On paper: dating by when the edge last heard its neighbor. After a verdict the next neighbor may not have been heard for two minutes, so dates on good links would be far too early.

## Test
`TestNorIsItBetweenSlowNeighbors` in lab/run/recorded, which passed on 48 seeds.
