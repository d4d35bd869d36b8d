# An old disk brings expired ids back as dark

Status: open.

## Found by

A model that [checked the loosened tests](loosened-tests.md).

## How it showed

In simulation, with a disk that has under three quarters of today's ids.

## Cause

It is the price of [keeping the dead of a new site](n-restarted-site-forgets-its-dead.md).

## Fix

None exists with what a roster holds. Take a disk of generation 0 that names a gateway which the fleet lacks. It may be from the fleet's early days, and that id has expired. Or it is from a site that ran before its backhaul, and lost that gateway there. The bytes are the same, and the second must be listed.

## Tried in vain

Dropping such a disk, which is what 0.5.0 did. It hid real outages.

Dropping it if the fleet has three quarters of the disk's own ids ([patch](../old-disk-by-its-own-size.patch)). That mends this case. But it forgets the dead of a site whose other gateways have joined with new disks, which is the same run.

Not built: a list of every id that has expired, on every gateway. It would grow without end, and a gateway of an earlier release would still spread such ids.

## Test

In protocol/roster, `TestADiskFromTheFleetsEarlyDaysBringsNoExpiredIDBack` is marked. `TestTheOnlyDiskThatKnowsOfASitesDeadBringsThemToTheFleet` fails with the patch.
