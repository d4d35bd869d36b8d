# After a center's restart, a dead leaf's lease ended its outage

Status: fixed.

## Found by
The search in `internal/lab/judge/lives`, on the code that had just got [the rule for leases](../leaves-runs.md).

## How it showed
A slow leaf was dark, or retired, while its lease ran on. The center restarted, and listed it as up for the rest of that lease. Its next `down` had a false date. That was so in 2 runs of 40.

## Cause
Only the watch knew that the leaf had been down, and a new process has a new watch.

## Fix
The outage list refuses an `up` whose word is older than the outage, and tells the watch. That has the leaf called, and gives it once it has run.

## Cost
Such a leaf marks the list until it speaks, or its lease lapses.

## Tried in vain
Nothing.

## Test
`TestALeaseFromBeforeAnOutageDoesNotEndIt` and `TestADoubtedLeaseIsUpAgainOnlyOnceItsLeafHasRun`.
