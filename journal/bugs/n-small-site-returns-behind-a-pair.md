# A small site that restarted behind a pair was denied

Status: fixed.

## Found by
A model that checked a record of requests to the core.

## How it showed
Of a site of 3 behind one pair, two were killed, and started 28 s later. The fleet denied them with no mark for up to 8.5 s after they had joined, in 5 runs of 5.

## Cause
[The fix for small blocks](n-small-block-holds-other-feeders.md) proved no tie if few neighbors were hidden. That is true of a small site too.

## Fix
A block is small only if some neighbor on this side, which needs no relay, holds each of those few.
That moved the luck of a seeded test, which so showed [another bug](n-fetch-of-revocations-asks-the-wrong-gateway.md).

## Cost
None was measured.

## Tried in vain
Counting only who reaches the far end. Both forms of that took small blocks for ties again.

## Test
`TestASmallSiteThatReturnsBehindAPairIsNotDenied`, of whose 12 seeds 3 failed.
