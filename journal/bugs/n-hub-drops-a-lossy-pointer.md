# A hub full of dead pointers drops the only pointer to a lossy group

Status: fixed. It came with [the steady drain](n-hub-full-of-dead-pointers.md).

## Found by
A model testing that fix on real agents.

## How it showed
A hub held 4,000 dead pointers and the only pointer to each of 30 pairs, behind 30% loss. In two runs of three, one pair was still apart 100 and 200 s after the loss ended, and the hub denied it. One run of 0.4.0 joined all 30, though it drained next to nothing.

## Cause
Amid such garbage a pointer gets three tries and no helpers. It is then only knocked on, until the rest of the garbage pushes it out of the lost set.

## Fix
What a hub has no room for among its lost peers goes to a backlog. Once the candidates are drained, each address there gets 18 more knocks, in rounds, before it joins the reserve.
At 30% loss each way that misses under one living gateway in a million. Pointers that a fault had put there beyond the cap keep their room until then.

## Cost
The drain takes as long as before. The knocks then take up to half the budget: by calculation, 19 minutes for 10,000 dead pointers, and at least 3 minutes at a lower rate for a few.
A table that is kept full by new pointers has no room for a backlog: see [the last link](k16-last-link-forgotten.md).

## Tried in vain
Six tries in place of three still left 1 pair of 60 apart, and 4,366 of 10,000 pointers at the bound on the drain.

## Test
`TestAHubFullOfDeadPointersKeepsTheOnlyOneToALossyPair`.
