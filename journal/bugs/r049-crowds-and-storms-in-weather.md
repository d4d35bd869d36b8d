# Storms in bad weather, and crowds for a weak gateway, have requests refused for 10 s

Status: open.

## Found by
Models that ran the simulator's searches.

## How it showed
`fernlab sweep storm-random --gateways 200 --seed 2 --attempt 3s` gave up 960 requests, and 53 broke P9. `storm-weather` and `mixed-storm` give up dozens at 1,000.

## Cause
Weather passes for a narrow link, and each retry of a crowd waits anew. [Crowds in weather](../crowds-in-weather.md) has the trace.

## Fix
That page has a patch which nearly halves the worst run at 1,000. It was tried again on seeds 1 to 4 at 200, and is not merged: `storm-random` gave up 4,053 against 4,294, but broke P9 706 times against 555, and one more seed of `links-random` failed.

## Test
`TestNothingIsRefusedForLongOnMixedLinks` is marked to fail.
