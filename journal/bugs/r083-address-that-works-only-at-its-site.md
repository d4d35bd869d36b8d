# A gateway can be found at an address that works only at its own site

Status: limit. The answer says `relayed`. So do [watches and DNS](n-watch-lacks-address-marks.md).

## Found by
A model that replayed [the stated limits](../limits-checked.md#addresses-and-returns) on real agents.

## How it showed
Three sites shared a subnet. In 7 lookups of 165, a gateway with only the LAN was found there. By reading, that can also happen where a device with no agent has the address at the asker's site, beside a gateway of 0.5.0 with both links, or by rank with under 20 neighbors.

## Cause
A subnet counts as shared only when two gateways have one address. Anything less looks like one LAN that has split.

## Fix
The answer now says what is true in either case. A gateway that needs a relay for any neighbor says so with its own word, and lookups, ranges, streams and batches name it in `relayed`.
The asker could not judge that itself: it seldom sends to the address, and the word may reach it directly.

## Cost
Both ends of any blocked pair of neighbors are marked, though their addresses may work for all others. A marked word takes up to 15 bytes more, and a list with one 3 bytes a member.

## What remains, and its two runs
The address is still given. G has only a LAN address, which no machine at the asker's site answers at. G has joined, through a gateway of its site that has an uplink.

- **Run A.** The sites have separate LANs with one subnet. G's address never works from the asker's site, where it may later be given to another device.
- **Run B.** They share one LAN, whose switches have lost touch. G's address is the fleet's.

Every datagram fares alike in both, for as long as the switches stay apart: those to G's address from another site are lost, and those through the uplinks arrive.
In run B a neighbor reaches G, so P8 and P4 demand `found` within 10 s, and G has no other address. In run A the fleet breaks the assumption of a routable network, and a caller wants no such address. P1's own words hold in both, since G runs there.

**Rate.** In three sites of that layout, on real agents, both far gateways with only the LAN were given there in all 120 answers of two runs, and each answer said `relayed`.

**Not covered.** Answers that a gateway of 0.6.1 gives or collects have no mark. Nor have those about a gateway whose neighbors are all at its own site. A device that refuses the datagram would tell the runs apart.

## A gateway whose neighbors are all at its own site
It needs no relay, and so has no mark. That has no proof by two runs, since the asker could try the address before it answers.
But no promise is broken. P1 asks that the gateway runs at that address, which it does, and all promises assume a network that is routable. The manual defines `relayed` by the gateway's neighbors.
To try each address would add a round trip to every lookup, and a datagram and its answer for each member of a range. So the limits name it as one of this design.

How many gateways have no neighbor outside a site, in exact SKIP+ and ten fleets each, where the site's ids are adjacent:

| Site's share of 1,000 gateways | 3% | 10% | A third | Half | 90% |
|---|---|---|---|---|---|
| Such gateways | 0 of 300 | 0 of 1,000 | 0.7% | 2.9% | 48% |

A second reader, a model, found no promise that the missing mark breaks. The page on DNS had promised it for any address that may not work, and was corrected.

## Tried in vain
With [a patch](../patches/r083-split-link-confines.patch), a split link keeps its gateways out, as a shared one does. The test then showed no such address in 3 runs of 3.
But one loose cable splits a link too. Eight real agents shared a LAN, five had a second network, and one of those five had its LAN cable out. The three with only the LAN were denied in 24 lookups of 24, where all had found them. With the cable in, both builds found them. It lost.

A device with no agent that drops what it is sent looks like no machine at all, so the same holds there. Not built: an ICMP refusal from an address whose gateway answers by relay would prove a device, and needs the socket's error queue.

## Checked by a second reader, a model

The proof holds for the address. The asker could try it, but that fails in both runs. Hardware addresses and the gateway's own routes can be the same in both. The patch below shows that withholding the address denies the living in run B.
It does not excuse a missing mark, which is true in both runs. Nor does it cover a device that refuses the datagram. Those went to the open page.

## Test
`TestAGatewayWithOnlyASplitLANIsNotFoundThereByOtherSites` demands the mark, and fails if the address is no longer given. `TestAGatewayIsMarkedRelayedJustWhileItNeedsARelay` has run B. `TestFewGatewaysOfAnUnreachableSiteLackTheMark` bounds the rate of a missing mark. No test has the other two forms.
