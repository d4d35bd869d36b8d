# Old disks that start before their backhaul bring expired ids back

Status: open.

## Found by
The author of [the fix for one old disk](r005-old-disk-brings-expired-ids.md). A second reader, a model, split it from that page, whose proof does not cover it.

## How it showed
In simulation. Four gateways of 36 were off for three weeks, and ran for three minutes before their backhaul came. An id that had expired was then named `silent` again.

## Cause
Their disks have the fleet's timeline, which shows that the id has expired. But `setAside` stops going by that once they have trusted one another's rosters, since another gateway may have run and died among them meanwhile.

## Fix
None yet. The roster would have to keep the ids that it has heard in this run apart from those that it read from the disk, and let only the latter expire.

## Tried in vain
Letting all expire ([patch](../patches/r005-expiry-on-an-island.patch)). A gateway that had just run and died there was then in none of 35 rosters.

## Test
`TestOldDisksThatStartBeforeTheirBackhaulBringNoExpiredIDBack` in protocol/roster is marked.
