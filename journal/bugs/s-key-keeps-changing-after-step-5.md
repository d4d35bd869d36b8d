# The key kept changing for 80 s after step 5

Status: fixed.

## Found by
The test that plays the manual's procedures, on one of eight shifts of its seeds.

## How it showed
A gateway that had dropped the old authority beyond a cut made a third key, 44 s later.

## Cause
It waited for two changes by others, in case the first had been spreading before its restart. Two that overlapped counted as one.

## Fix
A key that comes later than any could have been spreading ends its wait too. That counts from its start, not from a reload: a run knows which keys it has had.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestEveryProcedureOfTheManualBearsFaultsAtEachStep`, with `-shift 6000`.
