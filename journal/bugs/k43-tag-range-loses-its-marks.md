# A range with a tag or profiles lost its marks

Status: fixed.

## Found by
A model testing the clients and connectors.

## How it showed
The agent was cut off while `range --tag` fetched profiles: `complete`, 16 of 40, exit 0. And when a page's first member died, the 503 had a `next` past the whole page.

## Cause
`Records` kept only the marks and the `Next` of the listing. It took each not-found of the lookups after it for a gateway that had just gone, marked or not.

## Fix
The page has the `partitioned` mark and the conflicts of its lookups too, and names as silent each member that they miss. `Next` is set only on success.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAPageOfRecordsHasTheMarksOfItsLookups`, `TestAPageOfRecordsThatFailsHasNoNext`.
