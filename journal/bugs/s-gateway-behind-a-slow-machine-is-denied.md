# A blocked gateway is denied if the whole machine of its only way lags

Status: open. It is mended in most fleets.

## Found by
A model that studied slow machines in the simulator.

## How it showed
A block leaves one gateway a single way. That way and the 19 others of its machine run only every 0.6 to 1.45 s, which P8 covers. The blocked gateway was denied in 15 fleets of 120, for up to 9 s.

## Cause
1. It sends a mayday only if it has a few ways left. Laggards are seldom tried, so all those that the block hid passed for ways, for 14 s.
2. The way lodged its veto with the gateway's closest kin, who were its own housemates. Each kept that for a turn, and the verdicts came first.
3. If its adjacent neighbors lag too, the gateway notices the block only after 2 to 4 s.

## Fix
Once three quarters of its prompt neighbors are silent, only the laggards that it has heard since then are ways. And one veto goes to the closest kin that is prompt.

The first took those 120 fleets to 5, and both to none. Of 100 fresh ones, 3 still denied, and 1 of another 100 after the fixes for districts. They were not traced, but the third cause is left.

## Cost
None that shows: two storms of the stand-in gave up 2,844 requests with it, and 2,979 without.

The first rule is off in fleets of up to 16. Among six gateways that kept crashing and pausing, it had seed 18 of `links` refuse a lookup for 10 s. Such runs [are refused now and then](k19-refusals-near-a-slow-gateway.md) anyway: 13 of 600 with the rule on there, against 10 before all these fixes.

With the rule off wherever the roster was short, even one that had yet to fill, the case `garbage-on-small-budgets` had a refusal. So did two of four narrower conditions, and this one was chosen from the other two. Both tests therefore pass partly by luck.

## Not tried
To probe all neighbors on being accused through a laggard. Each false alarm costs a slow machine seconds of work.

## Test
`TestABlockedGatewayIsNotDeniedWhenTheWholeMachineOfItsWayLags` plays eight fleets that have denied, and one that still does. It is marked to fail in at most two.
Without this fix, all eight denied before the fixes for districts, and three do after those.
