# A site that is most of its fleet stayed cut off at a dead IP version

Status: fixed.

## Found by
A model that was writing a test for [another bug](s-large-site-stays-at-a-dead-ip-version.md).

## How it showed
A site had 20 of a fleet's 32 gateways, and its uplink stopped passing IPv4. It had seeds of IPv6, but the rest still had it as `not_found` after a minute, in 4 runs of 4.

## Cause
A gateway tested its versions only while it had relayed neighbors, or reached under half of its fleet. Here neither held.

## Fix
A gateway that reaches at most 64 others also tests them for about 50 s after each fall in its reach. Those that move then relay for the rest of the site, which starts their tests.

## Cost
In such a small fleet, up to 36 small datagrams from each gateway after a death. That is only if it has a seed of the other IP version.

## Tried in vain
On paper: a test after every fall in reach would have a large fleet call its seeds in a storm. One for as long as anybody is missing would never end.

## Test
`TestASiteThatIsMostOfItsFleetLeavesADeadIPVersion`, on real agents.
