# A retired gateway stays retired if no disk has its last run

Status: impossible. It is narrowed for witnesses that know they are cut off.

## Found by

The timeline's author.

## How it showed

In simulation. A gateway is retired while it runs behind a cut. It then loses power together with all that have seen it, and only they return.

The manual of 0.6.0 also said that one power cut is enough if the gateway died within 10 s of the retirement. That form has no test, and was not tried again.

## Cause

Sightings are saved after a change of neighbors, and not while all is steady.

## Fix

A gateway that is cut off, and has a neighbor, now saves its sightings every 12 s. From the cut's ninth minute that grows to a fortieth of its length, and at most 15 minutes. So there a run is lost only if it ends within that pause and 5 s of the retirement.
[A center that saw the run](r108-run-behind-a-cut.md), and stays on, ends the retirement too.

No whole fix exists. The far side's disks are the same whether its power failed just before the retirement or at any time up to its next save, and no clock of theirs says for how long it was off.
The large side of a cut cannot tell that from an outage, so it would have to save so at all times: 7,200 writes a day on every gateway's flash.

## Cost

About 270 saves in a cut of a day.

## Tried in vain

[Letting an undoing win, and ending a doubt in dark](../returns.md). Each lost confirmed retirements.

## Test

`TestARunThatNoWitnessHasSavedOutlastsTheirPowerCut` in protocol/register is marked. `TestSightingsAreSavedAgainAndAgainDuringACut` in runtime/node passes.
