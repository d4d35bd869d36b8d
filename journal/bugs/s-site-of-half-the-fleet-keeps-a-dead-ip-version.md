# A site that is most of its fleet stayed cut off at a dead IP version

Status: open.

## Found by
A model that was writing a test for [another bug](s-large-site-stays-at-a-dead-ip-version.md).

## How it showed
A site had 20 of a fleet's 32 gateways, and its uplink stopped passing IPv4. It had seeds of IPv6, but the rest still had it as `not_found` after a minute, in 4 runs of 4.

## Cause
By reading, a gateway tests its versions only while it has relayed neighbors, or reaches under half of its fleet. Here neither holds.

## Fix
None yet. A test after every fall in reach would have a whole fleet call its seeds in a storm.

## Cost
None.

## Test
`TestASiteThatIsMostOfItsFleetLeavesADeadIPVersion`, which is marked.
