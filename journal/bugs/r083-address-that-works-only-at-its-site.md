# A gateway can be found at an address that works only at its own site

Status: open. It is impossible to tell where no other machine has that address.

## Found by
A model that replayed [the stated limits](../limits-checked.md#addresses-and-returns) on real agents.

## How it showed
Three sites shared a subnet. In 7 lookups of 165, a gateway with only the LAN was found there. By reading, that can also happen where a device with no agent has the address at the asker's site, beside a gateway of 0.5.0 with both links, or by rank with under 20 neighbors.

## Cause
A subnet counts as shared only when two gateways have one address. Anything less looks like one LAN that has split.

## Fix
None yet.

## Cost
None.

## Tried in vain
With [a patch](r083-split-link-confines.patch), a split link keeps its gateways out, as a shared one does. The test then showed no such address in 3 runs of 3.
But one loose cable splits a link too. Eight real agents shared a LAN, five had a second network, and one of those five had its LAN cable out. The three with only the LAN were denied in 24 lookups of 24, where all had found them. With the cable in, both builds found them. It lost.

A device with no agent that drops what it is sent looks like no machine at all, so the same holds there. Not built: an ICMP refusal from an address whose gateway answers by relay would prove a device, and needs the socket's error queue. A mark on an address that the asker reaches only by relay would be true in every case, and needs a new field in every kind of answer.

## Test
`TestAGatewayWithOnlyASplitLANIsNotFoundThereByOtherSites` is marked. It showed the bug in 3 runs of 3. No test has the other three forms.
