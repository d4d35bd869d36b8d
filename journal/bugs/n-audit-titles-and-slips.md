# The audit took titles for gateways, and a mistyped id for a title

Status: fixed.

## Found by
A model that was given the fix to try and break.

## How it showed
Titles such as "Dec,2026", or one with a UUID, gave not-found or a bad row. That came from the first fix for K44. Above the header, a row with a slip in its id still vanished.

## Cause
Any word of hex letters counted as an id, and so did digits inside prose. Any row with no valid id was a title.

## Fix
Only a whole cell is an id, and beside full ids a short one needs 0x. Once a gateway stands above the header, every row of several cells there is a gateway's. So is one with a nearly valid id.

## Cost
In a file with gateways above its header, a title of several cells is a bad row.

## Tried in vain
Nothing.

## Test
`TestRearrangedFilesReadWhole`, `TestRowsThatCouldHideAGatewayAreReported`.

## A third look
Another tester found that an id with a remark behind it, and any row of a sorted file of one column, still passed for a title. A cell that begins like an id now names a gateway, and in one column no title stands below one.
That first took titles such as 2026-Q4-gateways for ids, so at most two characters may now be wrong.
