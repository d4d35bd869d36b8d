# A small site that restarts behind a pair is denied

Status: open.

## Found by
A model that checked a record of requests to the core.

## How it showed
Of a site of 3 behind one pair, two were killed, and started 28 s later. The fleet denied them with no mark for up to 8.5 s after they had joined, in 5 runs of 5.

## Cause
[The fix for small blocks](n-small-block-holds-other-feeders.md) proved no tie if few neighbors were hidden. That is true of a small site too.

## Fix
None is merged. With [a patch](../small-site-behind-a-pair.patch), a block is small only if some neighbor on this side, which needs no relay, holds each of those few. That passed all 12 seeds, three real runs, and the scripts for small blocks.
But one gateway of `TestWeakGatewaysThatMissedAKeyReturnTogether` then missed its 30 s, also with three narrower forms. There was no time to trace that. Do so, and merge the patch.

## Cost
None was measured.

## Tried in vain
Counting only who reaches the far end. Both forms of that took small blocks for ties again.

## Test
`TestASmallSiteThatReturnsBehindAPairIsNotDenied` is marked for 3 of its 12 seeds.
