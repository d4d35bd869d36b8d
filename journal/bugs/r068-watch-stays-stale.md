# A watch can stay stale or marked after 30 calm seconds

Status: open.

## Found by
Models that ran the simulator's searches. `make verify` shows it on mixed links too.

## How it showed
`open/watch-stays-stale` had a watch stale for a minute in 5 of 6 replays.

## Cause
Not traced.

## Fix
There was no time for an attempt.

## Test
`TestRepairAndWatchesKeepTheirBounds` is marked to fail.
