# A small new fleet stays marked once a founder with a wrong seed has gone

Status: limit. It is the price of [keeping a site's mark](r023-site-without-its-fleet-is-unmarked.md): on 0.6.0, growth or a restart cleared it.

## Found by
A model testing the core's fixes on real agents.

## How it shows
One of four founders had a mistyped seed, and was stopped and taken away. The fleet grew to 11, and all stayed marked, also after a restart. That ends after a day, at 17 gateways, or with `expect_gateways`.

## Two runs that cannot be told apart
A few gateways found a fleet, and one of them has a further seed S that never answers. That one stops cleanly, and the fleet then grows and restarts.

- In run A, S is a slip, and nothing runs there.
- In run B, the utility's fleet runs at S, behind a block.

No datagram comes from S in either, so all give the same answers in both. In A a mark is false. In B, P8 forbids a denial without one, since the origin has marked an answer and lacks three quarters of its fleet.
`TestASmallSiteThatDoublesAndRestartsWithoutItsTieStaysMarked` is run B, with the clean stop. So no rule about goodbyes, growth or restarts passes both. We keep the mark, since a denial without it is the worse error.

## Not tried
The operator could say that the founder is gone for good, by retiring it. `expect_gateways` already says as much.

## Checked by a second reader, a model

The proof holds. The founder's goodbye, the growth and the restart are all in both runs, and P8 demands the mark in run B in so many words. It happens in every such run.

## Test
`TestANewFleetLosesItsMarkOnceTheGatewayWithAWrongSeedHasGone` is expected to fail.
