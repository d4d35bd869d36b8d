# A retired gateway stays retired if no disk has its last run

Status: open.

## Found by

The timeline's author.

## How it showed

In simulation. A gateway is retired while it runs behind a cut. It then loses power together with all that have seen it, and only they return.

The manual of 0.6.0 also said that one power cut is enough if the gateway died within 10 s of the retirement. That form has no test, and was not tried again.

## Cause

Sightings are saved after a change of neighbors, and not while all is steady.

## Fix

None. The far side's disks are the same whether its power failed just before the retirement or long after, and no clock of theirs says for how long it was off.
Saving every few seconds would narrow that and wear out the flash, but would not close it. It was not built. [A center that saw the run](r108-run-behind-a-cut.md), and stays on, now ends the retirement.

## Tried in vain

[Letting an undoing win, and ending a doubt in dark](../returns.md). Each lost confirmed retirements.

## Test

`TestARunThatNoWitnessHasSavedOutlastsTheirPowerCut` in protocol/register is marked.
