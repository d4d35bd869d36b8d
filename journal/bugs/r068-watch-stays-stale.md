# A watch can stay stale or marked after 30 calm seconds

Status: open.

## Found by
Models that ran the simulator's searches. `make verify` shows it on mixed links too.

## How it showed
`open/watch-stays-stale` had a watch stale for a minute in 5 of 6 replays.

## Cause
That case's watcher may send only 8 datagrams a second. It is not traced.
In the check, the stale watches may have come from one gateway that [took its link for narrow](n-feeder-that-narrows-jams.md), as one did in the simulator on that seed.

## Fix
There was no time for an attempt.

## Test
`TestRepairAndWatchesKeepTheirBounds` is marked to fail.
