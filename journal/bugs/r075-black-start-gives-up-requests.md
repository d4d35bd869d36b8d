# A black start of 60,000 gives up requests

Status: open.

## Found by
The model that ran the scenarios at full size.

## How it showed
`black-start` with seed 54101 gave up 3,923 requests on 5aeb6939. The checker excused them all.

## Cause
Not traced. At 8,000, gateways beside the dark part were [kept busy by others](../jams.md#a-gateway-that-others-keep-busy). At 1,000, five seeds gave up none. On a later build, seed 54101 at 6,000 gave up none of 271,268, so it can be traced only at a larger size.

## Fix
There was no time for an attempt.

## Test
`TestNoRequestGivesUpInABlackStartAtFullSize` is marked to fail. It needs `-large`, and has not been run.
