# DNS clients were charged to no allowance

Status: fixed.

## Found by

A model that used every limit at once.

## How it showed

They added about 6 MiB to peaks of 61 to 63.6.

## Cause

Only the API kept count. A burst of connections also came on top, since none gives way in its first second.

## Fix

DNS queries and connections count with the API's clients. While memory is short, only 256 idle connections are let in at a time. Five runs then peaked at 57.6 to 62.4 MiB in the test binary, against 62.3 to 63.5 in three before. The one peak of 80.7 was never seen again.

## Cost

Behind 2,000 silent connections, with every limit in use, a new client waits about 10 s.

## Tried in vain

With 512 at a time it waits about 3 s, but the peaks were 60.0 to 63.1.

## Test

`TestQueriesUnderWayAreCharged`, `TestABurstOfConnectionsLeavesOtherDoorsTheirMemory`.
