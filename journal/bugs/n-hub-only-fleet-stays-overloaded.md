# A fleet that reaches only two hubs stays overloaded

Status: open. It is new since 0.6.0.

## Found by
An earlier tester's script, which a model reran.

## How it showed
18 real agents reach only two hubs, and get 20 requests a second from their start. After two minutes, 405 to 476 of 601 were still refused. Builds before 41de969d refused 0 and 20.

## Cause
All have joined behind a tie, so each [keeps sending a veto on its own id](n-joiner-behind-a-tie-is-denied.md). The hubs carry them all. A build that sent none refused 0.

## Fix
None yet. The vetoes stay, since without them running gateways are denied. A gateway that all its neighbors hold through relays may need none.

## Cost
None.

## Tried in vain
[Passing no such veto on through a relay](../arrivals-skip-relays.patch) left 98 and 448 refused.

## Test
`TestAFleetThatReachesOnlyTwoHubsLeavesThemRoomForRequests` is marked. It shows the load, 61 datagrams a second against 28. The simulator did not jam.
