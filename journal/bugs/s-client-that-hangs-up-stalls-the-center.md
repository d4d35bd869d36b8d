# A client that hung up stalled the center

Status: fixed.

## Found by
A model that tested real agents under stress.

## How it showed
A client exited with 22,400 lookups under way, on 16,000 connections. The center spent 8 to 9 s of CPU on canceling them, and was silent for up to 5.8 s. In some runs the fleet denied it, with no mark.

## Cause
Each lookup was canceled in a turn of its own, and each such turn walked all open requests, under the mutex that the protocol needs too.

## Fix
A canceled request leaves the waiting room at once, which takes no walk. The core is told of many together: once a round, or when they are an eighth of all.
That one rule covers searches, inquiries, leaves and a leaf's errands, where an index by tag would have been needed in each.

The real case now takes 1.7 s of CPU, and no lookup waits for over 0.1 s.

The waiting room had the same mistake: each deadline that passed had it look through all the others. It now rests for a microsecond a client between two looks.

A search still walks its waiters in each turn that adds or ends some. A crowd's requests enter together, so those turns do not queue up.

## Cost
A canceled request may go on for one more round.

## Test
`TestCancelingACrowdOneByOneTakesWorkInProportion` counts 8,002,000 looks for 4,000 requests without the fix. `TestACrowdWhoseDeadlinesPassOneByOneIsLookedThroughSeldom`.
