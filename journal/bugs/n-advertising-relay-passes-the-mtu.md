# A relay that advertises passed an MTU of 576

Status: fixed.

## Found by

A tester of the core, on real agents.

## How it showed

A full datagram left such a relay with 557 bytes, where 548 fit, and so vanished on such a path.

## Cause

Each datagram kept room for a `Relay` or a `From`. A relay with `--advertise` adds both.
A `Relay` between two relays also names both ends, which took 6 bytes too many even without that setting.

## Fix

`wrappingBytes` covers the longest `Relay` and a `From` together. In 30 clean chaos runs, no datagram on IPv4 then passed 548 bytes. Only junk in a bundle's memory made larger ones.
A full datagram of 0.4.0 is still too long once it is relayed so.

## Cost

A list, or a datagram for a relayed peer, holds 15 bytes less, which is 3%. Short messages for a direct peer are packed as before, so a full datagram that waits just as its peer comes to need such a relay can be lost, and is tried again.

## Tried in vain

Packing less for direct peers too. That changes the luck of every run on a full link, and `links` seed 18 of the fault search then has [a refusal](k19-refusals-near-a-slow-gateway.md). Its script has that in 19 of 60 replays without any of this.

## Test

`TestAFullDatagramFitsEveryPathThroughRelaysThatAdvertise` in protocol/session.
