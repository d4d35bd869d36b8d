# Two more ways past the upgrade's guards, and one needless refusal

Status: fixed.

## Found by

A tester of the operator's tools, and `TestRealRuns`, which failed now and then.

## How it showed

- The purge of `fernmoor-next` passed on 4 of 9 gateways of a district behind a firewall, and wherever that agent was stopped or had just crashed. Switched gateways then denied the living.
- The purge was refused to one of the last gateways of a rollback, in 3 rehearsals of 18 that shared two cores.

## Cause

A district keeps most of its neighbors, which passed for a fleet that is ending. The package asked only if the unit was active.
The refusal compared goodbyes with lost peers, and those counted each neighbor's address at the other port too: 4 goodbyes against 9, of which 5 were there from the start.

## Fix

Of the gateways that run in the old fleet alone, up to 32 are tried, and each must refuse the new port. A fleet has not dwindled by itself if neighbors fell silent. The package also asks if the unit is enabled.
The status counts a lost peer once, and not at all while it is a neighbor.

## Cost

[Without ICMP, later purges were refused](n-purge-refused-without-icmp.md). A district of under a thirty-second of those that are missing can escape the sample.

## Tried in vain

A first version also tried the gateway's own port once its new agent listed nobody, which refused the last purge in 10 rehearsals of 10. Without that, none of 10 was refused.

## Test

`TestTheNewAgentStaysOnEitherSideOfAFirewall`, `TestPackages`, and `TestANeighborsEarlierAddressIsNoLostPeer` in lab/run/sim.
