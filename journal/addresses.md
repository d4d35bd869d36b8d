# Which address a gateway gives out

## The problem

An answer repeats the address that its question was sent to, and a gateway took whatever address a peer named. So anything that delivered a datagram, even through a relay, counted as proved.

- Behind a seed's port forward, callers were found at the container's bridge. `TestAPortForwardGivesNoCallerAnotherAddress` shows that on 0.5.0 within 3 s.
- Where sites number their LANs alike, gateways were found at `192.168.1.12`, which is another machine at every other site. Among 20 real agents at four such sites, 0.5.0 found 3 of 24 lookups of gateways that had uplinks, denied 12, and gave a wrong list for all four sites.
- Loopback and link-local addresses had seven fixes of their own, spread over `contact`, `exchange` and `session`.

## The rule

1. **An address must be the machine's own, or advertised.** The kernel is the second witness, so a fleet of two needs no quorum. Any other is taken only if it maps one to one: it keeps the port, two machines that are behind no port forward name it, and none reaches the machine's own. Otherwise the gateway states its true source.
2. **A link that is narrower than the one with the gateway's address is a side link,** until a datagram from beyond has reached the machine on it. The gateway gives no address there as its own, hears nobody who has only such a one, and relays to none.

Loopback and 169.254 are the narrowest links. The rule is one filter at the port, so nothing above it knows of it: a neighbor that becomes confined just falls silent. `contact/loopback.go` is gone, with its five call sites. The core still grew, by about 330 lines, since LANs and translations had no handling at all.

To learn whether a side link is routed, a gateway has a neighbor relay a message to its own address there, and looks at the source with which that arrives. 0.5.0 relays that like any other.

## Options

| Option | Result |
|---|---|
| Never take a foreign address | Built first. It broke fleets behind a one-to-one translation, which 0.5.0 served: 60 agents behind a UDP relay gave out their inner addresses. A plain quorum will not do either, as two seeds in containers both name `172.17.0.1`. |
| The confined gateway silences itself | Not built. One peer's word could then take a whole flat fleet out, and a confined 0.5.0 would not. |
| Prove a side link by the confined gateway's echo through a far neighbor | Built, and passed a test of two sites. With four sites of five, 9 of 11 layouts failed: the neighbor may be a site mate, and one false trust spreads, as its holder then relays for the link. |
| Rank links by the default route | Built, and removed. Machines on the same two networks with different default routes would refuse each other. A rank by subnet alone is the same everywhere. |
| Pin the address after a translation | Built. A pin is given up in every silence, so it became a statement of the true source. |
| Have relays always state their source | No change in three layouts. Removed. |

Two more faults showed only on real agents. A masquerading router gave its own datagrams another source, which passed for one from beyond. And a gateway whose uplink had died became its own relay, and was held at the dead address.

## Measured

Twenty real agents at four sites, with three uplinks and two LAN-only machines at each. Each survey has 40 lookups from other sites, and four ranges.

| Layout | Wrong addresses | Gateways with uplinks found | LAN-only gateways that warn |
|---|---|---|---|
| Routed uplinks; one flat subnet; default route on the LAN; no route from the LAN | 0 | 24 of 24 | 8 of 8 |
| The sites start before their backhaul | 0 | 24 of 24 | 8 of 8 |
| The head masquerades, in three variations | 0 | 24 of 24 | 7 or 8 of 8 |
| One more at each site advertises its LAN address | 0 | 16 of 16 | 12 of 12 |
| A flat uplink and a LAN that are both a /24 in 10/8 | 5, and 13 on 0.5.0 | 6 of 24, as on 0.5.0 | 0 |
| Two of each site's five run 0.5.0 | 9 | 21 of 24 | 3 |

## Proof that a subnet is shared

The rank is a guess, and three layouts beat it: a flat uplink that ranks like the LAN, one that ranks lower, and a head behind a port forward, which has no second link and relayed for its LAN.

Two machines that have one address at once are proof, with no timer. So wherever the rank would allow an address, a gateway *claims* it to each stranger on another link, and has that pass the claim on to the same address at its own site.
Whoever owns that address too marks the subnet as shared, which ranks below all others, and tells those who claim it or call from it. A machine with one link and no translation sends nothing, nor does one whose other links rank lower.

Where no address occurs twice, a claim that fails to come back three times through one peer makes the link *split*. A broken cable does that too, so it only breaks a tie, and confines nobody.

Runs with a wrong address, on real agents in namespaces (`addresses_linux_test.go`):

| Layout | Before | With proof | And split links |
|---|---|---|---|
| Uplink and LAN rank alike | 4 of 4 | 0 of 4 | 0 of 24 |
| The uplink ranks lower | 4 of 4 | 0 of 4 | 0 of 24 |
| Heads behind port forwards | 4 of 4 | 0 of 4 | 0 of 24 |
| They rank alike, and no address occurs twice: gateways with uplinks | 4 of 4 | 4 of 4 | 0 of 24 |

The last row took five tries. Misses that were counted for all peers were reset by site mates (7 of 8 wrong, then 3 of 5 with a repeat at once). One slot for the last return took a burst of claims for misses, and split the uplink (6 of 6).
Then a trace showed the audit forgetting the address, and a LAN-only mate naming the next (4 of 4). A gateway with no address now takes the one that its witness reaches.

In the first row 1 run of 12 then listed a LAN-only gateway: a link that was split first was claimed no more, and so never proved shared. It is now claimed on, and a relay that bridges a shared link is told.

To let a split outrank the guess was not built: one site mate with a dead uplink would move its head onto the LAN, and confine the fleet.

## Limits

[Someone else has checked them](limits-checked.md#addresses-and-returns). The first holds strictly only if no two *machines* have one address: one that runs no gateway could be told by ARP or ICMP, which a gateway does not use.

- **A LAN-only gateway, where no address occurs twice and the rank is no help.** In one run the sites have separate LANs. In another they have one, whose switches have lost touch. Every datagram fares alike in both, and in the second P8 owes a found, since a neighbor reaches it. Its address then means no other gateway.
- **A lone gateway behind a masquerading router that keeps its port.** That is the same on the wire as a one-to-one translation behind a firewall that passes only replies. NAT traversal is out of scope. In a fleet of two, a translated gateway needs `--advertise`.

## What is left

- A gateway of 0.5.0 with both links still bridges them.
- A machine with two links cannot tell a site's LAN from a small flat fleet that one far gateway has joined through it. Under 20 neighbors it goes by the rank. `--listen` mends that.
- With a strict reverse-path filter, the test of a routed side link fails. Its gateways are then reached by relay, and need another seed.
- Behind a masquerading head, some gateways with uplinks warned `relayed`, and some heads `unreachable_address`, when their LAN took their port. That was not traced.
