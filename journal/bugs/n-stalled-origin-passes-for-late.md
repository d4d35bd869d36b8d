# The checker blamed an origin for the time in which it had no processor

Status: fixed. The fault was the checker's. No gateway was late.

## Found by
`fernlab chaos --mode clean --shapes cold-starts --seed 7003 --runs 1 --attempt 3s --answers-only`, run by a model.

## How it showed
A request with a timeout of 133 ms had no answer after 1.6 s, "though its origin ran". Of the seeds 7000 to 7299, 10 failed so.

## Cause
Four gateways shared a core of which 98.9% was stolen. The origin had a turn at 16.75 s and its next at 19.25 s, and it answered in that one.
P1 allows for any time in which an agent is kept from running, but the record had no turns, so the checker allowed a fixed 1.5 s.
The generator aims to stay under that. Attempts of 3 s bring more requests than it reckons with, and a process takes all that wait in one turn.

## Fix
The simulator records by how much the wait for a turn made an attempt late, and the checker allows exactly that where it exceeds the 1.5 s.
The wait counts only if the process has had no turn since the deadline, and did not sleep past it. Any other late answer still fails.
The seeds 7000 to 7599 now pass.

## Tried in vain
Nothing. Stealing less would have changed the workload, and recording long stalls as pauses would have excused denials too.

## Test
The case `crowd-of-requests-stalls-a-starved-machine`, `TestOnlyTheWaitForATurnCountsAsAStall` and `TestP1EveryRequestEnds`.
