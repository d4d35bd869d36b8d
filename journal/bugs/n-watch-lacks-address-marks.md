# A watch and DNS give a doubtful address with no mark

Status: open.

## Found by
A second reader, a model, who checked the proofs for [a shared subnet](r083-address-that-works-only-at-its-site.md) and [a gateway behind NAT](r084-lone-gateway-behind-nat.md).

## How it showed
On real agents, a lookup said `translated` of a gateway, and a watch's `up` gave the same address with no mark.
By reading, DNS has no mark either. Nor has a gateway at a site's own address whose neighbors are all at that site, since it needs no relay.

## Cause
The marks travel with a gateway's own word in a search. A watch's news has no field for them, and neither has an A record.

## Fix
None yet. A watch's event needs the two marks, and a new event when they change. DNS could give them in TXT.
An ICMP refusal would prove that an address is another device's, but needs the socket's error queue.

## Test
`TestALoneGatewayBehindNATWarnsOfItsAddress` in cmd/fernmoor is marked for the watch.
