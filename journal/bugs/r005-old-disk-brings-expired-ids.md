# An old disk brings expired ids back as dark

Status: limit. It is fixed where a timeline shows that the disk was last in this fleet. Some disks that first run apart from the fleet are [an open bug](n-old-disks-on-an-island.md).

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

An agent that has no record of such an id running lists it as [never seen](n-spares-spread-their-bench.md#what-is-true-of-both).

## Proof for what remains

The outage list is not wrong in either run below. A gateway is dark if it was once in the fleet, cannot be reached and is not retired, and an id that was retired stays so. What breaks is the manual's word that ranges name a stopped gateway as `silent` for up to two weeks.

A disk names gateway X. The fleet's rosters have neither X nor the disk's own gateway, and no timeline of the fleet is on the disk.

- **Run A:** Both were among the fleet's first eight. X died and the other was switched off. Both ids expired, and the fleet grew. X must not be named.
- **Run B:** The eight began as a site of their own, and X died there. The other was switched off, and the remaining six joined the fleet with new disks. X must be named and listed, as [a site's dead](n-new-site-forgets-its-dead.md).

The disk is the same in both, since it was last written among the same eight. The fleet's state can be the same too: in run A expiry has removed all trace of X, and in run B there never was one. X sends nothing in either. So the runs look alike for ever, and demand different answers.
No time of day tells the disk's age: its clock may have been wrong, and in run B it may be just as old.

A timeline is the one trace that parts them, and the proof covers only the runs without it: the disk is of 0.5.0, or the fleet has lost that timeline in a blackout under 0.6.0 or from an empty disk.

Run B's answer is given, in every such run.

## Cost

8 bytes in the Timeline message for each of those blackouts, and the file `sightings.past`. A timeline that is begun from an empty disk, or by 0.6.0, names none, so the ids then come back as before.

## Tried in vain

Dropping such a disk, which is what 0.5.0 did. It hid real outages.

Dropping it if the fleet has three quarters of the disk's own ids ([patch](../patches/old-disk-by-its-own-size.patch)). That mends this case. But it forgets the dead of a site whose other gateways have joined with new disks, which is the same run.

Letting ids expire after a run apart from the fleet too ([patch](../patches/r005-expiry-on-an-island.patch)). A gateway that had just run and died there was then in none of 35 rosters.

Not built: a list of every id that has expired, on every gateway. It would grow without end, and a gateway of an earlier release would still spread such ids.

## Checked by a second reader, a model

The proof holds where no timeline parts the runs, with two repairs.

- The six must have new disks in both runs, or the age of their disks would tell. If they kept them for weeks, run B is a site whose six joined weeks ago.
- In that run B, X has been dead for over two weeks too. But the fleet has never named it, and a control center learns of an id only from the rosters, so the two weeks must count from the disk's return.

To list X as dark without naming it `silent` would need a second roster that spreads the same ids, and both statements are true in both runs.
The island is not covered, and now has its own page and test.

## Test

In protocol/roster, `TestADiskThatLeftThisFleetWeeksAgoBringsNoExpiredIDBack` passes, and `TestADiskFromTheFleetsEarlyDaysBringsNoExpiredIDBack` is marked. `TestTheOnlyDiskThatKnowsOfASitesDeadBringsThemToTheFleet` fails with the patch.
`TestOneThatRanAndDiedAmongOldDisksBeforeTheirBackhaulIsNamed` fails with the second.
