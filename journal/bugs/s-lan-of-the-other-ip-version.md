# An IPv6 address that works only at its site was given out beside an IPv4 uplink

Status: fixed.

## Found by
A model that tested the core on real agents.

## How it showed
With no fault, 2 to 6 gateways of 30 were found for good at their LAN address, with no mark.

## Cause
Addresses of two IP versions were never ranked, since they may be one wire. The gateway stated its LAN address to far peers, who talked to its IPv4 source, and took the answers for proof.

## Fix
The machine says whether two addresses are on different interfaces. If so, the one that has been reached from beyond is the wider. Until the other has been too, it is not stated to peers that are reached by another interface.

## Cost
A gateway with a flat IPv6 network on one interface and a routed IPv4 one on another now takes the IPv4 address. Gateways that have only the flat one are then kept out, as on an IPv4 LAN.

## Tried in vain
Comparing subnets. An uplink with a single address has none, and 20 answers stayed wrong.

## Test
`TestALANOfTheOtherIPVersionIsASideLinkUnlessItSharesTheUplinksWire`, which failed before the fix. On real agents, 20 of 150 answers were wrong before, and none after, with either version as the uplink.
