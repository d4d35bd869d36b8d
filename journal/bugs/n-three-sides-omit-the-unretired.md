# A list that was merged from three sides omitted a dark gateway

Status: fixed.

## Found by
A model testing [the fix for two sides](n-merged-list-omits-the-unretired.md) on real agents.

## How it showed
A partition had three sides, with a center each. One small side retired a dark gateway. The other retired it later, and then undid that. `outage` with all three agents exited 0 without the gateway.

## Cause
The client kept one agent's account of the gateway whole, and held only that against a retirement. The large side's had no `unretired_at`.

## Fix
A retirement takes a gateway out of a merged list only if it is later than every account's last sign of life, and every account's undoing. The merged entry has the latest `unretired_at`.

## Cost
None. It [still went by the agents' clocks](n-merged-list-goes-by-wall-clocks.md).

## Tried in vain
Nothing.

## Test
`TestAListFromThreeSidesGoesByTheLatestWordOfAny` in client.
