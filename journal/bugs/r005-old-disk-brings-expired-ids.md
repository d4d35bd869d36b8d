# An old disk brings expired ids back as dark

Status: open. It is fixed unless the whole fleet has had a blackout since, the disk is of 0.5.0, or its gateway first runs apart from the fleet.

## Found by

A model that [checked the loosened tests](loosened-tests.md).

## How it showed

In simulation, with a disk that has under three quarters of today's ids.

## Cause

It is the price of [keeping the dead of a new site](n-restarted-site-forgets-its-dead.md).

## Fix

A disk's last sighting is dated on [the fleet's timeline](../returns.md). If the fleet still has that timeline, the disk was in it. If that was over two weeks ago, its other ids have expired, and are dropped.

A blackout of the whole fleet ends a timeline, and 0.5.0 had none. What else such a disk holds allows no fix. Take a disk of generation 0 that names a gateway which the fleet lacks. It may be from the fleet's early days, and that id has expired. Or it is from a site that ran before its backhaul, and lost that gateway there. The bytes are the same, and the second must be listed.

## Tried in vain

Dropping such a disk, which is what 0.5.0 did. It hid real outages.

Dropping it if the fleet has three quarters of the disk's own ids ([patch](../old-disk-by-its-own-size.patch)). That mends this case. But it forgets the dead of a site whose other gateways have joined with new disks, which is the same run.

Not built: a name for the fleet that outlasts blackouts and merges, which needs a new field on the wire. Nor a list of every id that has expired, on every gateway. It would grow without end, and a gateway of an earlier release would still spread such ids.

## Test

In protocol/roster, `TestADiskThatLeftThisFleetWeeksAgoBringsNoExpiredIDBack` passes, and `TestADiskFromTheFleetsEarlyDaysBringsNoExpiredIDBack` is marked. `TestTheOnlyDiskThatKnowsOfASitesDeadBringsThemToTheFleet` fails with the patch.
