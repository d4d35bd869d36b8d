# A retired gateway stays retired if no disk has its last run

Status: open. The proof below did not survive its check.

## Found by

The timeline's author.

## How it showed

In simulation. A gateway is retired while it runs behind a cut. It then loses power together with all that have seen it, and only they return.

The manual of 0.6.0 also said that one power cut is enough if the gateway died within 10 s of the retirement. That form has no test, and was not tried again.

## Cause

Sightings are saved after a change of neighbors, and not while all is steady.

## Fix

- **On the small side of a cut,** a gateway knows that it is cut off, and saves its sightings every 12 s. From the cut's ninth minute that grows to a fortieth of its length, and at most 15 minutes.
- **The large side** cannot tell a cut from an outage. Each gateway that loses a neighbor saves again 30 and 90 s later. By itself that helps only with a retirement in the cut's first 90 s.
- **So a center that is cut off says since when** it has not seen each gateway that it retires, in a small second register. A neighbor whose last run ended with that gateway still running, later than that, lists it with `order_unknown`. That holds however late the retirement comes.
- [A center that saw the run](r108-run-behind-a-cut.md), and stays on, ends the retirement too.

## What remains, and the proof

The gateway and all its witnesses lose power after the retirement, and before any of them has saved a sighting that tells. On the large side that is a cut's first 40 s. On the small side it is one pause between saves.

Take a save at time S, and let the next be due at S + P. The gateway is retired at S + P/2, by a center that lost sight of it at the cut.

- **Run A:** its side loses power at S + P - 1 s. It has run after its retirement, so it must be listed.
- **Run B:** its side loses power at S + 1 s. The retirement came after its end, so it must stand.

Power returns at the same true time, and then the cut heals. No steady clock runs while the power is off, and the time of day may be wrong. So every disk and every datagram is the same in both runs, for ever.

Listing it in both is right only where S shows that it outlived the center's sight, which is what the second register does. On the large side before the second save, run B is a storm that takes the links first and the power 10 s later. To list that would undo the retirement of whatever such a storm destroys, whenever its feeder returns.
On the small side, the center is on the large one, and cannot tell its retirement from any other. It could say since when for all of them, at twice the register's traffic. That is not built.

A shorter P only moves the two runs closer. To leave them no more than the timeline's 5 s apart would take 17,000 writes a day on every gateway's flash.

If the center too has lost power in the cut, it shares no clock with the witnesses: [the limits](../../docs/limits.md#a-retired-gateway-that-ran-behind-a-partition) have that case.

## Cost

About 270 saves in a cut of a day, and two more for each silent loss of a neighbor.
A gateway that ran beyond a cut, lost power with a neighbor, and was only then retired by a center that was still cut off, is listed again. It must be retired again.

## Tried in vain

[Letting an undoing win, and ending a doubt in dark](../returns.md). Each lost confirmed retirements.
Taking a sighting for unended if it was within 10 s, and then 2 s, of the last on its disk: each listed a gateway that had said goodbye, the second on two seeds of four. The file now says which are unended.
Dating the retirement itself at the loss of sight was not built: it would yield to every undoing and run since then, even where their order is known.

## Checked by a second reader, a model

The runs do look alike, but they do not demand different answers. The manual's rule is that a gateway is listed, with `order_unknown`, where no clock shows which came last. That is allowed in run B, and right in run A.
The doubt can be narrow, too. A sighting that was saved in a cut at S, with the next due at S + P, need doubt only a retirement between those times. On the large side, an unended sighting need doubt only one that a cut-off center made within 40 s of losing sight. Retirements after a storm come far later, and would stand.

## Test

In lab/run/recorded, `TestARetirementByACenterThatIsCutOffHidesNoRunThatEndsInABlackout` passes, and `TestARunThatEndsInABlackoutBeforeTheSecondSaveIsOnNoDisk` is marked. `TestSightingsAreSavedAgainAndAgainDuringACut` in runtime/node passes.
