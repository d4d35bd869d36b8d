# With certificates, a host that failed just after its word got a running leaf denied with the mark

Status: fixed.

## Found by
The search with leaves and certificates, in garbage seed 530092.

## How it showed
One site was paused. A member refused a leaf on a private APN for 7 s, and then denied it with the mark, though the other site held it.

## Cause
An origin holds a host's word until it has the leaf's signature for its address. It made its six demands for that of the first host that had named the address, which had stopped. The other's words were held too, so that one seemed silent as well.

## Fix
Demands are counted for each host.

## Test
`TestALeafsAddressIsProvedByTheOtherSiteIfTheFirstFailsJustAfterItsWord` in lab/run/sim.
