# A lone gateway behind NAT is found at its router's address

Status: limit. The answer says `translated`. So do [watches and DNS](n-watch-lacks-address-marks.md).

## Found by
A model that replayed [the stated limits](../limits-checked.md#addresses-and-returns) on real agents.

## How it showed
All others found it at the router's address, where its other ports cannot be reached, and it gave no warning.

## Cause
A router that keeps the port looks like a one-to-one translation behind a firewall, where that address is right.

## Fix
A gateway that gives out an address which is neither its machine's nor advertised warns `translated_address`, and says so with its own word. Lookups, ranges, streams and batches name it in `translated`.
It takes such an address only if [its own is not reached](n-stale-translation.md), and never with certificates.

## What remains, and its two runs
The address is still given. G uses the fleet key, and has joined. Nothing from outside reaches its machine's own address.

- **Run A.** Its router masquerades, and keeps G's UDP port. The outer address is the router's.
- **Run B.** Its router translates one to one, behind a firewall that lets in only replies, and the TCP ports of G's clients. The outer address is G's.

In both, G's datagrams leave with the outer address and their own port, replies come back, and all other UDP is dropped. So each gateway receives the same, for ever.
In run B its neighbors reach G, so P8 and P4 demand `found`, at the only address that works. In run A, P1 forbids that address, at which G does not run.
A gateway could tell them apart only by connecting to G's other ports, which the directory never does. Even that fails if the firewall admits only the clients.

**Rate.** Always, in that layout: 12 of 12 answers on real agents had the router's address, and each said `translated`.

**Not covered.** Watches and DNS give the address with no mark. So do answers that a gateway of 0.6.1 gives or collects.

## Cost
One behind a true one-to-one translation warns and is marked too, until it is given `--advertise`.

## Tried in vain
Nothing.

## Checked by a second reader, a model

The proof holds for the address. A second socket keeps its port in both runs, a call from a third party is dropped in both, and the hop count is the same. Neither router need speak PCP or UPnP.
It does not excuse a missing mark, which is true in both runs.

## Test
`TestALoneGatewayBehindNATWarnsOfItsAddress` demands the warning and the mark, and is expected to fail for the address.
