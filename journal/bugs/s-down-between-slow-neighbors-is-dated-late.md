# A down between slow neighbors is dated after the death

Status: open.

## Found by
A model that tested [the fix for outages that were counted from their verdict](s-outage-counted-from-its-verdict.md), on real agents.

## How it showed
A feeder lost power for 22 s, and the two gateways beside it were slow. Its downs had an `after` up to 7.3 s later than the death at a round trip of 2.4 s, and up to 3.8 s at 1 s. With 10% loss it was up to 1 s. `down_after=21s` dropped 2 of 8 such outages.

## Cause
By reading. The date goes by when the center began to doubt the stretch, less 2 s. A slow neighbor probes less often, and its word takes time.

## Fix
None was tried. The whole stretch needs the time of the last probe that its edge answered.

## Test
`TestNorIsItBetweenSlowNeighbors` in lab/run/recorded is marked.
