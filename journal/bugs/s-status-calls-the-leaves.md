# `status` called the leaves

Status: fixed.

## Found by
A model that tested the clients and connectors on real agents.

## How it showed
`status ID` cost a leaf 108 bytes, and `status 0/0` through two agents cost each 216. Both failed for a running leaf that its NAT had forgotten.

## Cause
Each begins with a lookup or a list, which had no `max_age`.

## Fix
`status ID` now finds a leaf by its lease. So does the client's list for two agents. An agent of 0.6.1 refuses that parameter, and is asked again without it.

## Cost
None.

## Test
`TestALeafsStatusNeedsNoCall` and `TestAFleetsStatusThroughTwoAgentsCallsNoLeaf` failed before the fix.
