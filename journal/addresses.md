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

## What is left

- Two links that rank alike, neither of which is reached from beyond, behave as in 0.5.0. `--listen` on every machine mends that. A peer that states this machine's own address would show which link is shared, and is not used yet.
- A lone gateway behind a masquerading router that keeps its port passes for one behind a one-to-one translation, as in 0.5.0. In a fleet of two, a translated gateway needs `--advertise`.
- A gateway of 0.5.0 with both links still bridges them.
- A LAN-only gateway behind a relay that is on no second link cannot be told from one behind a block, and is found.
- A machine with two links cannot tell a site's LAN from a small flat fleet that one far gateway has joined through it. Under 20 neighbors it takes the link for a site's. `--listen` mends that.
- With a strict reverse-path filter, the test of a routed side link fails. Its gateways are then reached by relay, and need another seed.
- Behind a masquerading head, some gateways with uplinks warned `relayed`, and some heads `unreachable_address`, when their LAN took their port. That was not traced.
