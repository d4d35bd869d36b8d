# A client denied an isolated agent's gateway after 12 s

Status: fixed.

## Found by
A tester who checked a record of requests.

## How it showed
A client had two agents, and one, with the default `--listen`, had lost its link for over 12 s. `lookup` of that gateway exited 1, and `range` left it out, 32 times of 32.
With a fixed address and a crowd of other clients, 10 ranges of 24 left it out.

## Cause
A gateway with no neighbor forgets the address that they gave it, and so could not find itself. And a page stood though the isolated agent had refused the lookup of its own id.

## Fix
The node answers a lookup of its own id with its last address, while the machine still has that. A page is a retry while an isolated agent is too busy to find itself.

## Cost
Such a lookup reads the machine's addresses. An isolated agent that has no address, as when it was started so with a wildcard, is still passed over: a retry would last as long as its outage.

## Tried in vain
Only on paper: having the core keep the address. It forgets it to recover from a wrong one.

## Test
`TestAGatewayThatHasLostAllNeighborsStillFindsItself` and `TestARangeIsARetryWhileAnIsolatedAgentIsTooBusyToFindItself`.
