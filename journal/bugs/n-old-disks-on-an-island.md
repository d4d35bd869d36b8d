# Old disks that start before their backhaul bring expired ids back

Status: open. It is fixed unless the island restarts, loses half of its gateways or gains a new one.

## Found by
The author of [the fix for one old disk](r005-old-disk-brings-expired-ids.md). A second reader, a model, split it from that page, whose proof does not cover it.

## How it showed
In simulation. Four gateways of 36 were off for three weeks, and ran for three minutes before their backhaul came. An id that had expired was then named `silent` again.

## Cause
Their disks have the fleet's timeline, which shows that the id has expired. But `setAside` stops going by that once they have trusted one another's rosters, since another gateway may have run and died among them meanwhile.

## Fix
A gateway notes the neighbors that it has had in this run. If its disk turns out to have expired, it passes on only those. Each gateway that died on the island is then named by a neighbor.
One that has lost half of them passes on all, since some of the dead may have no witness left.

That note is on no disk. So an island that has run for 30 s begins a timeline of its own, and its disks then no longer date from the fleet. After a restart they pass on all, which loses nobody.

At first the disks were judged before the fleet's timeline had come, on four seeds of eight. An island that meets its fleet now shows its own timeline, which draws the fleet's, and waits up to 15 s for that.

## What is left
An island that restarts, loses half of its gateways or gains one with an empty disk still brings the expired ids back. Those were in the fleet, are dead and were never retired, so the list says nothing false of them. To end that, the roster's file and its pulls would need a third set of ids.

## Tried in vain
Letting all expire ([patch](../patches/r005-expiry-on-an-island.patch)). A gateway that had just run and died there was then in none of 35 rosters.

## Test
`TestOldDisksThatStartBeforeTheirBackhaulBringNoExpiredIDBack` in protocol/roster. One of the island dies in it, and must be named. Its runs with a restart are marked.
