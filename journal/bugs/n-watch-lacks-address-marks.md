# A watch and DNS give a doubtful address with no mark

Status: fixed. A gateway that needs no relay has no mark. [The limit's proof](r083-address-that-works-only-at-its-site.md) does not cover that, so it is a known issue.

## Found by
A second reader, a model, who checked the proofs for [a shared subnet](r083-address-that-works-only-at-its-site.md) and [a gateway behind NAT](r084-lone-gateway-behind-nat.md).

## How it showed
On real agents, a lookup said `translated` of a gateway, and a watch's `up` gave the same address with no mark.
By reading, DNS has no mark either. Nor has a gateway at a site's own address whose neighbors are all at that site, since it needs no relay.

## Cause
The marks travel with a gateway's own word in a search. A watch's news has no field for them, and neither has an A record.

## Fix
An Update has the two marks, and a watch's `up` comes again when they change. A gateway tells its watchers once when it begins or ceases to need a relay, and again in the late rounds until they ask. DNS gives the marks in TXT.

The first check of 0.7.0 also saw `relayed` with no block, in 82 of 26,220 answers. A gateway that has just restarted is probed through relays, and counted any such way to a neighbor that had yet to echo directly. Now only a way whose direct test has failed counts. In a simulated rollout, 28 of 1,520 lists had the mark before, and none has now.

## What is left
A gateway whose neighbors are all at its own site needs no relay, and nobody else sends to its address. Only a datagram from each asker could show that it fails, which would double the cost of every lookup.
An ICMP refusal would prove that an address is another device's, but needs the socket's error queue.

## Test
`TestALoneGatewayBehindNATWarnsOfItsAddress` and `TestAGatewayWithOnlyASplitLANIsNotFoundThereByOtherSites` in cmd/fernmoor. `TestAMemberIsMarkedRelayedJustWhileItNeedsARelay` in protocol/watch, `TestTextRecordsHaveTheMarksOfAnAddress` in ways/dns, and `TestNoAnswerIsMarkedRelayedInARolloutWithNoBlock` in lab/run/sim.
