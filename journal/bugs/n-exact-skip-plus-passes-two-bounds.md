# Exact SKIP+ on a fixed budget can pass the brief's bounds on neighbors and time

Status: impossible.

## Found by
The model that compared the manual with the brief.

## How it showed
The brief allows a gateway 6·log₂ n neighbors, and any weakly connected fleet of 1,000 has 90 s to repair. About 4 of 10,000 random fleets of 1,000 have a gateway with more neighbors. A gateway that alone holds well over 10,000 pointers can need longer.

## Cause
The brief's promises conflict. It demands exactly the neighbors of SKIP+, whose number follows from the ids' bits, and the bound on it holds only with high probability. It also demands a fixed budget, and d pointers that only one gateway holds take it at least d / (pointers a round) rounds to send.

## Fix
None can keep all the promises. Exactness and the budget win. Such a gateway warns `high_degree`.

## Cost
None.

## Tried in vain
Nothing. Trimming neighbors breaks exactness, and drawing new bits breaks the rule that they never change.

## A second reader
Another model confirmed the first. Whatever bits are drawn, any subset of the gateways may be the one that runs, and in some subsets a long row shares its first bit. The gateway beside that row has all of it for neighbors.

It confirmed the second only for large numbers. One try for each pointer, with the whole budget, fills 90 s at 28,800 pointers, and no protocol does with fewer where only one address is alive.
The 10,000 of the test took 140 s by choice, which [is mended](r086-hub-drains-too-slowly.md).

## Test
`TestExactSkipPlusKeepsToTheBoundOnNeighbors` in `internal/lab/judge/oracle` is expected to fail. `internal/lab/run/sim/deadhub_test.go` holds a hub of 10,000 pointers to 90 s.
