# Garbage among slow links and small budgets can outlast the bound on repair

Status: open.

## Found by
Models that ran the simulator's searches.

## How it showed
`open/garbage-on-small-budgets` was not repaired after 91 s in 4 of 6 replays.

## Cause
Not traced.

## Fix
There was no time for an attempt.

## Test
`TestRepairAndWatchesKeepTheirBounds` is marked to fail.
