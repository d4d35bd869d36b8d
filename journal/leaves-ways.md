# A leaf's ways to its hosts, and what they may cost

## The problem

A leaf had one way to each host. It stayed out behind a stale translation, and tried a backup link only as its leases lapsed.
With two uplinks and no host, it used 87 MB a day. Members have cures for the first two, and the plan was to share their code.

## Finding a way

The first three options were worked out and not built.

| Option | Result |
|---|---|
| The members' trial of a second port, and then a rest | Two trials of four slow tries, and 40 s of rest: about 110 s, in which the leaf is denied |
| The members' change of uplink, from 4 s on | A dead backup takes all tries for 4 s of a grace of 15. Each change costs a renewal at both sites |
| Each try by all ways | The host takes the first copy and drops the rest, so a way that only carries outward wins |
| Each second try by another way (chosen) | No datagram more. On the backup 5 s after a try first fails, and never denied. 2.6 MB a day in the first minutes with no host |

Leaves and members share the search for uplinks, and the socket. A member must keep its port, and a leaf need not.

## A lost site

A host trusts the lack of a lease after the leaf's keep-alive and 215 s. L2 rests on eight tries in that time, since it allows 30% loss.
At 5 minutes that is a try every 62 s. Empty datagrams would take 1.2 MB a month at that pace, so a plan of 2 MB cannot hold that way.

But those tries are needed only if the holder cannot speak for the leaf: it has failed, or is cut off. The leaf learns of either at its next keep-alive, and then has 200 s for them.

| Option | MB a month at 5 minutes, in the simulator |
|---|---|
| A try every 9 s, slowing to 25 s | 21.6 |
| A try every 25 s and an eighth of the keep-alive | Under 6, and 13.8 on real agents, with ARP |
| Resting while the holder is not cut off (chosen) | Under 2 |
| Listing the leaf with a longer keep-alive meanwhile | Not built. A lost site would rewrite every entry, and the other site would be unsure for an hour after a restart |

At first, leaves with no plan slowed down too. The search with leaves then broke L4 at seed 900191: one site was paused, the holder stopped, and the first site's return found a leaf 40 s from its next try.
No pace serves both L4 and L5 there, so the plan decides.
