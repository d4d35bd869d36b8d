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
The first form took the limit from a count that a page which ends early had just set to zero. Such pages were `complete` and empty, so `range --profile` on 64 kbit/s listed 3 of 72. A model testing this fix found that, and it was in no release.

## Test
`TestARefusedPageOfRecordsKeepsToItsLimit` and `TestPagesThatEndEarlyOnANarrowLinkLoseNobody`.
