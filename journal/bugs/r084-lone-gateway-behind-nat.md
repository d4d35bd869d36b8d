# A lone gateway behind NAT is found at its router's address

Status: impossible. It now warns, which is no fix.

## Found by
A model that replayed [the stated limits](../limits-checked.md#addresses-and-returns) on real agents.

## How it showed
All others found it at the router's address, where its other ports cannot be reached, and it gave no warning.

## Cause
A router that keeps the port looks like a one-to-one translation behind a firewall, where that address is right.

## Fix
None. A gateway that gives out an address which is neither its machine's nor advertised warns `translated_address`.

## Cost
One behind a true one-to-one translation warns too, until it is given `--advertise`.

## Tried in vain
Nothing.

## Test
`TestALoneGatewayBehindNATWarnsOfItsAddress` demands the warning, and is marked for the address.
