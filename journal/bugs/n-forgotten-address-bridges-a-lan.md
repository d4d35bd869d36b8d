# A gateway that had forgotten its address bridged a shared LAN

Status: fixed.

## Found by
`TestASharedLANIsToldFromAFlatUplink/that_ranks_lower`, once, beside all other tests. At idle priority on full cores it failed in 2 runs of 72.

## How it showed
An agent found a gateway that has only a LAN address, which two sites use.

## Cause
A gateway forgets its own address when its neighbors' views are behind, or their echoes late. Side links were judged against that address, so for the moment it had none. It relayed for the LAN, and took the LAN address that a site mate named next.
One that had its proof of the shared link from a site mate also knew no peer beyond, and so could not tell which address to prefer.

## Fix
Once a link is proved shared, any caller from a wider one serves as that peer. The link then confines whether or not the gateway has an address.

## Cost
None measured.

## Test
`TestASharedLinkStaysASideLinkWhileTheAddressIsForgotten`.
