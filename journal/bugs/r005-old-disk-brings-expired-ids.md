# An old disk brings expired ids back as dark

Status: impossible. It is fixed unless no timeline shows that the disk was last in this fleet, as when it is of 0.5.0, or its gateway first runs apart from the fleet.

## Found by

A model that [checked the loosened tests](loosened-tests.md).

## How it showed

In simulation, with a disk that has under three quarters of today's ids.

## Cause

It is the price of [keeping the dead of a new site](n-restarted-site-forgets-its-dead.md).

## Fix

A disk's last sighting is dated on [the fleet's timeline](../returns.md). If the fleet still has that timeline, the disk was in it. If that was over two weeks ago, its other ids have expired, and are dropped.

A blackout of the whole fleet ends a timeline. So each names the four before it, with their lengths, as the disk of the gateway that began it had them.

Release 0.5.0 had no timeline, and what else its disk holds allows no fix. Take a disk of generation 0 that names a gateway which the fleet lacks. It may be from the fleet's early days, and that id has expired. Or it is from a site that ran before its backhaul, and lost that gateway there. The bytes are the same, and the second must be listed.

## Cost

8 bytes in the Timeline message for each of those blackouts, and the file `sightings.past`. A timeline that is begun from an empty disk, or by 0.6.0, names none, so the ids then come back as before.

## Tried in vain

Dropping such a disk, which is what 0.5.0 did. It hid real outages.

Dropping it if the fleet has three quarters of the disk's own ids ([patch](../old-disk-by-its-own-size.patch)). That mends this case. But it forgets the dead of a site whose other gateways have joined with new disks, which is the same run.

Letting ids expire after a run apart from the fleet too ([patch](r005-expiry-on-an-island.patch)). A gateway that had just run and died there was then in none of 35 rosters.

Not built: a list of every id that has expired, on every gateway. It would grow without end, and a gateway of an earlier release would still spread such ids.

## Test

In protocol/roster, `TestADiskThatLeftThisFleetWeeksAgoBringsNoExpiredIDBack` passes, and `TestADiskFromTheFleetsEarlyDaysBringsNoExpiredIDBack` is marked. `TestTheOnlyDiskThatKnowsOfASitesDeadBringsThemToTheFleet` fails with the patch.
`TestOneThatRanAndDiedAmongOldDisksBeforeTheirBackhaulIsNamed` fails with the second.
