# Taking away the causes of long silences

Verdicts wait a second for ARP after a fade, and up to 15 s on a lossy link: see [the costs](arp-costs.md). This page is about removing those silences at the socket. No wait was shortened.

## Carrier

Linux forgets its neighbor entries with the carrier. A datagram that is sent meanwhile makes it ask in vain, and all else then waits for the next question, a second later.
The node now follows netlink, sends nothing through an interface for 5 s after it has lost its carrier, and probes all neighbors when that returns. Routes are looked up only in those seconds. The limit of 5 s keeps a driver that misreports from muting a gateway.

These are milliseconds from the carrier's return to the gateway's first datagram at the router, as median and worst of 20 fades of 1.05 to 1.45 s. Eight real agents ran in network namespaces, under 30 requests a second. Nobody was denied.

| | 0.5.0 | Now |
|---|---|---|
| IPv4 through a switch | 830; 1,012 | 0; 20 |
| IPv6 through a switch | 765; 1,013 | 0; 17 |
| IPv4, the router's own port | 10; 33 | 0; 45 |
| IPv6, the router's own port | 660; 982 | 0; **1,033** |
| Another program sends too | 757; 946 | **798; 993** |
| The same, with `arp_evict_nocarrier=0` | 9; 18 | 0; 12 |

In the fourth row 5 fades of 20 took a second. Presumably the router's port did not listen yet when the first question came. The simulator's test now plays 50 and 1,050 ms.

## Rechecks

A datagram that follows an echo from its receiver, or a neighbor's first try, has `MSG_CONFIRM`. With rechecks made 30 times as frequent, neither end of an idle pair asked for its router in 15 s. On 0.5.0 one did.
Merely hearing a peer confirms nothing: a gateway would then keep a replaced router's old address for as long as probes came in. A stale entry now lasts its full 15 to 45 s, as it does under TCP.

## Speaking up

A router may still lose the gateway's address. A lossy gateway that has heard nothing for 1.6 s has its neighbors told that it runs. These are denials of 100 simulated gateways, when the router forgets for 10 s, without and with that:

| Loss began so long before | 0 s | 2 s | 5 s | 10 s | 30 s |
|---|---|---|---|---|---|
| 10% | 100, 100 | 94, 92 | 87, 79 | 68, 60 | 39, 27 |
| 30% | 100, 100 | 52, 52 | 10, 11 | 0, 0 | 0, 0 |

So it gains little while the long wait stands. Its use is to replace that. With that wait taken out for a trial, after 30 s of 30% loss, 23 of 40 were denied without it and none with it. When the gateway's own entry failed in place of the router's, all 40 were, which is why that must be confirmed.

## What is safe to shorten

- **The 5 to 15 s for stated loss,** down to about a second, for a neighbor that runs this release on Linux, and whose link is not narrow. Each must say so itself, since other systems have no `MSG_CONFIRM`, and a narrow link does not speak up. Loss that lasts until the gateway's own entry runs out, 15 s at least, is then uncovered. Search `bridges` first: the long waits covered narrow bridges by accident.
- **Not the second after a fade,** by default. Any other program on the machine brings it back, and so can a router that is slow to listen. It may go for a gateway that finds both eviction sysctls off, and says so. That was measured only through a switch.

## Full sockets

Datagrams count against their socket until they leave the machine. A hung modem's queue filled it for good, and muted the backup link too. Now a socket that is full is replaced, once a second at most. The port is never free in between.
With a stock buffer, the gateway was found at its backup address within 0 to 1.2 s of the route's change.

Datagrams that wait for ARP do the same. With 20 of 30 agents on one subnet dead, all entries flushed and 100 requests a second at each of three, the queue reached 265 and 326 KB of a stock 426 KB, in one run of each build. No send failed. A gateway with more neighbors would fill it, and is covered by the same rule.

## Other ways out

| Fault, on real agents | Found at the other address after | 0.5.0 |
|---|---|---|
| The uplink drops one way or both, or has no carrier, and the default route stays | 3.7 to 4.4 s | Not in 30 s |
| IPv4 fails, and a seed has IPv6 | 12.6 s | Not in 30 s |

Waiting until the last neighbor was removed took 7.5 to 29 s. For IPv6 the kernel keeps to a named interface only if no source is given, so both forms are tried.
Peers go on stating their IPv4 addresses, so a gateway on IPv6 keeps the sources of their datagrams as aliases.
At first that let an echo prove an address that nobody reached, and a search with garbage found a junk address held for good. Now a peer has an alias only while it says that others reach it by that IP version, and its kernel names that address as the source. Going by memory alone left wrong answers in searches with garbage. The simulator has no kernel, and so no aliases: only real agents test them.

Not covered: a site whose gateways all lose their usual uplinks, and still answer one another on their LAN, tries no other. The return to the usual uplink has no test. In one run on real agents, with its period cut to 8 s, the failed trials cost no lookup, and the gateway went back once the uplink worked.

## Priority and the start

The service has `Nice=-10` and `CPUWeight=1000`. The agent itself takes only -5, since nobody has asked for that. The gain was not measured, and neither helps on a virtual machine whose host withholds the processor.

The start waits 2 s for the data folder. With writes held for 40 s, the agent was ready after 2.2 s. It reads the peers first and writes last. If the roster comes late and is over twice the one in hand, the core starts anew with it.
A gateway with no seeds and an unread disk counts as having a silent seed, or it would found a fleet and deny its own.
A port for clients that is taken still ends a first start, when somebody is there to read the error.
