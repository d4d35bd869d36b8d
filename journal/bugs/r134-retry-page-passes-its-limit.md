# A refused page with profiles passed its limit

Status: fixed.

## Found by
A model that tried earlier leads on real agents.

## How it showed
7 of 3,650 pages listed more gateways than their `limit`, while a feeder's first gateways crashed and returned.

## Cause
A refused page has no `next`, so it took every gateway that had answered.

## Fix
The page counts its gateways.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestARefusedPageOfRecordsKeepsToItsLimit`.
