# Old disks that start before their backhaul bring expired ids back

Status: open. It is fixed unless the island loses half of its gateways or gains a new one.

## Found by
The author of [the fix for one old disk](r005-old-disk-brings-expired-ids.md). A second reader, a model, split it from that page, whose proof does not cover it.

## How it showed
In simulation. Four gateways of 36 were off for three weeks, and ran for three minutes before their backhaul came. An id that had expired was then named `silent` again.

## Cause
Their disks have the fleet's timeline, which shows that the id has expired. But `setAside` stops going by that once they have trusted one another's rosters, since another gateway may have run and died among them meanwhile.

## Fix
A gateway notes the neighbors that it has had in this run. If its disk turns out to have expired, it passes on only those. Each gateway that died on the island is then named by a neighbor.
One that has lost half of them passes on all, since some of the dead may have no witness left.

An island that has run for 30 s begins a timeline of its own. So after a restart, a disk's sightings say both when it was last in the fleet and whom it has met since.
That also mended a loss. A disk with three quarters of today's ids passes for a copy of the fleet's roster, so after a restart it had named nobody who died on the island: 0 of 10 rosters had that id.

At first the disks were judged before the fleet's timeline had come, on four seeds of eight. An island that meets its fleet now shows its own timeline, which draws the fleet's, and waits up to 15 s for that. One seed of 16 still missed it, until a gateway that is shown a junior timeline answered at once. Later, 2 seeds of 160 missed it by under half a second, so the wait is now 25 s.

## What is left
An island that loses half of its gateways, or gains one with an empty disk, still brings the expired ids back. So does a gateway that is still marked as cut off 25 s after it has met the fleet.
Those ids were in the fleet, are dead and were never retired, so the list says nothing false of them. They expire again.

There is no proof that this must be. The island could spread who has run on it, as a third set of the roster. But it cannot know how long it was off, so every island would have to.
That includes each part of a black start of 60,000, where all links are needed for the repair. A cap on the island's size would spare those, and leave the bug for large sites. Neither was built.

A narrower rule was worked out on paper. A gateway with no witness left had dead neighbors on both sides, so only the ids in a stretch between survivors that has two dead in a row need be passed on.
But a site's ids lie together, so the death of its last two would pass on all ids beyond it, where today none are. And it does nothing for an island that gains a gateway.

One proof was tried, and rejected. The lost half may only have been cut off, and the expired gateway may have run among them, which the survivors could never know. But no directory could name a new gateway in that run either, so no promise demands it.
Letting the disk's date overrule the mark is two lines in `judgeAside`. Six seeds did not show that form of the bug, so there was no test to fail.

## Tried in vain
Letting all expire ([patch](../patches/r005-expiry-on-an-island.patch)). A gateway that had just run and died there was then in none of 35 rosters.

## Test
`TestOldDisksThatStartBeforeTheirBackhaulBringNoExpiredIDBack` in protocol/roster. One of the island dies in it, and must be named. `TestOneThatDiedAmongOldDisksIsNamedThoughTheyRestart` passes too, and `TestNorDoThoseThatLoseHalfOfTheirIsland` is marked.
