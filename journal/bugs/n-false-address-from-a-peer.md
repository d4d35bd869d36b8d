# Gateways were found at a port forward's address, or on another site's LAN

Status: fixed.

## Found by
Models testing real agents in network namespaces.

## How it showed
With one seed behind a port forward that rewrites its callers, other gateways were found at the container's bridge. Where sites share a LAN subnet, they were found at addresses that mean other machines elsewhere.

## Cause
A gateway took any address that a peer named, and a relay could prove one that nobody else reached.

## Fix
An address must be the machine's own or map to it one to one, and not on a side link. Two gateways with one address prove that its subnet is shared. [The rule](../addresses.md) has the measurements, and two limits.

## Cost
A gateway behind a translation that is not one to one, or in a fleet of two, needs `--advertise`. One with only a LAN address that is not routed stays out, and warns.

## Tried in vain
Proving a link by an echo through a far neighbor.

## Test
`TestAPortForwardGivesNoCallerAnotherAddress`, `TestAnAddressOnALANThatSitesShareIsNeverGivenOut`, `TestASharedLANIsToldFromAFlatUplink`, `TestAHeadBehindAPortForwardDoesNotBridgeASharedLAN`, `TestAnAddressOnALANThatIsRoutedIsGivenOut` and `session/reach_test.go`.
