# A gateway with only a shared LAN seldom joins, and does not say why

Status: fixed.

## Found by

A model that replayed [a stated limit](../limits-checked.md#addresses-and-returns) on real agents.

## How it showed

Three sites had the LAN 10.0.0.0/24, with no address twice, and a flat uplink that ranks alike. The manual says that a gateway with only the LAN is then found through relays.

In 7 runs of about a minute, 7 lookups of 165 found such a gateway. Of nine whose status was read, one had joined. The others warned `isolated` and at times `relayed`, whose next steps do not name the cause. None was seen to warn `unreachable_address`.
In an eighth run, the first gateway with an uplink took 20 s to join.

## Cause

Its site mates moved to their uplinks, and stated those addresses. The machine had no route to them, so it could answer nobody. It is right that it stays out, since its address holds only at its site.

## Fix

A gateway that has not joined warns `unreachable_address` when a peer on its link states an address that it has no route to. The manual says so.

## Test

`TestAGatewayWithOnlyASplitLANIsFoundOrSaysWhyNot` in cmd/fernmoor.
