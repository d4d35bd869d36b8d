# A large site that gave up its seed can lose its mark

Status: open.

## Found by
A model testing the core's fixes on real agents.

## How it showed
A site of 24 had [founded a fleet without its seed](n-no-founding-while-all-seeds-are-dead.md). 22 or 23 lost the mark and denied the real fleet, once the gateway with that seed was off for 25 s. They also did if one of its neighbors had `expect_gateways`, or ran 0.4.0. Release 0.4.0 never marked them.

## Cause
The word lapses 15 s after its source's last, and the others then count their fleet. The source takes any acknowledged neighbor that does not repeat the word for the real fleet.

## Fix
None yet. Each gateway would have to keep the mark until word of the seed's answer comes, without a stray word marking a newcomer to a whole fleet for a day.

## Cost
None.

## Tried in vain
Nothing yet.

## Test
`TestALargeSiteStaysMarkedWhileTheGatewayWithItsSeedIsOff` is expected to fail.
