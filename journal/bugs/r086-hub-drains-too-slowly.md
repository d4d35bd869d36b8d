# A hub took 140 s over 10,000 dead pointers

Status: fixed.

## Found by
The model that compared the manual with the brief.

## How it showed
The hub held temporary pointers for 140 s in the simulator, and 132 s on real agents. The bound is 90 s.

## Cause
Each pointer got three tries before the next few hundred got their first. So a living one could wait two minutes to be tried at all.

## Fix
While the table is over its cap, a pointer gets one try, and the rest of its trial in the backlog. The simulated hub drains in 73 s.

## Cost
None in datagrams: the backlog still knocks 20 times on each, with half the budget. A living pointer whose one try is lost, which is one in 50 on field links, waits for the first round of those. That ends a minute after the drain.

## Test
`TestAHubFullOfDeadPointersTakesANeighborAndDrains`, which no longer allows the hub 63 s more.
