# One marked down left the outage list incomplete for good

Status: fixed.

## Found by
[The recorder's search](../recorder.md), in 1 of about 4,800 runs.

## How it showed
Four of twelve gateways were cut off. A center on the large side got one denial with the mark of a partition, and never marked its own list. Minutes after the heal, its outage list still said `partitioned`.

## Cause
The ledger takes a marked down for a cut, which only an unmarked `synced` ends. The watch had stayed synced, so none came.

## Fix
A watch whose list is not marked goes `stale` after such a down, and is then synced again.

## Test
`TestADownKeepsTheMarkOfItsSearchThoughTheCutHasHealed` in protocol/watch.
