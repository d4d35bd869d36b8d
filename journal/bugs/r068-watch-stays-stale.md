# A watch can stay stale or marked after 30 calm seconds

Status: open.

## Found by
Models that ran the simulator's searches. `make verify` shows it on mixed links too.

## How it showed
`open/watch-stays-stale` had a watch stale for a minute in 5 of 6 replays.

## Cause
That case's watcher may send only 8 datagrams a second. It restarts at a new address. In the one replay that was traced, its join took 62 s, and the watch was synced 4 s after that.
Its neighbors took 27 to 41 s to give up its old address. So that case shows a slow join, off the default settings. It fails 31 replays of 40.
In the check, the stale watches may have come from one gateway that [took its link for narrow](n-feeder-that-narrows-jams.md), as one did in the simulator on that seed.

## Fix
There was no time for an attempt.

A watch of the whole fleet was also seen stale 100 s after a partial heal, on real agents. That did not show among 64 simulated gateways with no load, in four kinds of heal with four seeds each.
But where one pair of gateways got its link back, one watch of eight was stale from about 28 to 56 s after the heal.

## Test
`TestRepairAndWatchesKeepTheirBounds` is marked to fail.
