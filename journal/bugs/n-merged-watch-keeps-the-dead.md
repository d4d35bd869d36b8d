# A watch of several agents stayed synced with a dead gateway up

Status: fixed.

## Found by

A tester of the clients.

## How it showed

Beside an isolated agent, a death showed only after the watch's `--timeout`: 50 s late at 60 s. While the healthy agent refused the client's batches, a clean stop did not show for 109 s. The watch was `synced` throughout.

## Cause

A gateway that no stream vouches for is settled by a lookup. One that was found was looked up again only after the client's timeout, and a doubt that no lookup settled had no time limit.

## Fix

It is looked up again after 10 s at most, and at once when a stream ends. A doubt that is open for 10 s makes the watch `stale` until it is settled.

## Cost

More `stale` while an agent refuses batches.

## Test

`TestAWatchSoonLearnsTheFateOfAGatewayThatOnlyLookupsReach`, `TestADownThatNoLookupSettlesMakesTheWatchStale`.
