# A site that started before its backhaul forgot its own dead

Status: fixed.

## Found by
A tester of the core, on real agents.

## How it showed
Eight new gateways were acknowledged before their backhaul came up, and one died. After the merge no roster had its id, and the outage list was complete without it. 0.4.0 kept it.

## Cause
[The fix for spares](n-spares-spread-their-bench.md) took the site's roster for a bench's, and kept only those who still ran.

## Fix
It keeps all that have been in sight during the cut, in this run. The tester's script now lists the gateway on both sides.

## Cost
A list of those ids while the cut lasts. If all who saw that gateway restart before the backhaul is up, their disks look just like a bench's, and [the id is still dropped](n-restarted-site-forgets-its-dead.md).

## Tried in vain
Nothing. Judging only rosters from a disk was not tried: a spare with an empty disk pulls the bench's ids from the others, and would pass them on.

## Test
`TestASiteThatStartsBeforeItsBackhaulKeepsItsOwnDead` in protocol/roster.
