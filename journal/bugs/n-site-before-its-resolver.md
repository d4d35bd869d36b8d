# A site that started before its name server stayed apart

Status: fixed.

## Found by
A model, on real agents: a new site of four had one of its own gateways and the fleet's name as seeds.

## How it showed
The name server came 20 s after the site. For ten minutes the fleet denied the site, with no mark.

## Cause
A gateway with a neighbor resolved its seeds every ten minutes, even one that had never resolved.
Reading Go's resolver beside glibc's showed more. The agent ended a lookup after 10 s, which two dead name servers use up. Go sends EDNS, which some forwarders reject. And it opens a new socket for each try, so it never takes an answer that needs over 5 s.

## Fix
A name is resolved every 10 to 20 s until all its addresses have answered. Above 2,000 gateways in reach that slows down, so that a fleet with one dead name makes 100 lookups a second.
A lookup has no deadline but that of `resolv.conf`. If it fails or takes over 2 s, package `hostname` makes a second one, with no EDNS and tries of 20 s.

On real agents, with a name server that ignores AAAA, rejects EDNS, drops EDNS, takes 7 s, or is third behind two dead ones, 0.6.1 had not joined after 35 s. It now takes 0.5, 0.5, 2, 9 and 10 s, one run each. The socket was IPv4, so no AAAA was asked for.

## Cost
By calculation, about 20 bytes a second for a name that is wrong or dead, in a small fleet.

## Tried in vain
Nothing. Knocks on a seed that has never answered were left as they are: every 20 s in up to 100 gateways, and 0.2 s more for each further one. Quicker ones from a whole fleet would jam a seed that is only busy.

## Test
`TestASiteThatHasFormedStillResolvesTheNameOfItsFleet`, and those of package `hostname`.
