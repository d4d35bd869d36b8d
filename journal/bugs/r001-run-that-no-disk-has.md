# A retired gateway stays retired if no disk has its last run

Status: limit. That is so if no witness returns with a disk that could save. [A cut's first seconds](n-retired-in-a-cuts-first-seconds.md) are fixed.

## Found by

The timeline's author.

## How it showed

In simulation. A gateway is retired while it runs behind a cut. It then loses power together with all that have seen it, and only they return.

The manual of 0.6.0 also said that one power cut is enough if the gateway died within 10 s of the retirement. That form has no test, and was not tried again.

## Cause

Sightings are saved after a change of neighbors, and not while all is steady.

## Fix

A sighting is *unended* if its gateway still ran at the save. After a power cut, a witness lists such a gateway with `order_unknown` if it may have outlasted its retirement:

- **On the small side of a cut,** a gateway knows that it is cut off, and saves every 12 s. From the cut's ninth minute that grows to a fortieth of its length, and at most 15 minutes. It doubts a retirement that was made before its next save was due.
- **The large side** cannot tell a cut from an outage. Each gateway that loses a neighbor saves again 30 and 90 s later. By itself that helps only with a retirement in the cut's first 90 s.
- **So a center that is cut off says since when** it has not seen each gateway that it retires, in a small second register. A witness doubts that retirement if its sighting is later than that, or if the retirement came before the second save was due.
- [A center that saw the run](r108-run-behind-a-cut.md), and stays on, ends the retirement too.

## What remains, and the proof

No witness comes back with its disk.

- **Run A:** A site is cut off. A gateway there is retired, and runs on. Then a storm destroys the site, or it gets new disks.
- **Run B:** The storm destroys the site at the moment of the cut. The gateway is retired afterwards.

Nothing from the site ever reaches the fleet in either run. A must list the gateway. B is the ordinary use of a retirement: if it were listed there, even as a doubt, no destroyed gateway could ever be retired.

The same holds if their disks were full or hung. If the two sides share no clock, [the gateway is listed](n-blackout-just-after-a-heal.md).
Gateways of 0.6.1 keep no unended sightings, and do not pass the second register on.

## Cost

About 270 saves in a cut of a day, and two more for each silent loss of a neighbor.
A gateway that lost power with a neighbor beyond a cut, and was only then retired, is listed again if it falls under one of those doubts. It must be retired again.

## Tried in vain

[Letting an undoing win, and ending a doubt in dark](../returns.md). Each lost confirmed retirements.
Taking a sighting for unended if it was within 10 s, and then 2 s, of the last on its disk: each listed a gateway that had said goodbye, the second on two seeds of four. The file now says which are unended.
Dating the retirement itself at the loss of sight was not built: it would yield to every undoing and run since then, even where their order is known.

A first proof called the time between two saves a limit. A second reader, a model, rejected it: listing is allowed in both of its runs, and the doubt can be narrow. Those are the two doubts above that go by the next save.

## Checked by a second reader, a model

This proof holds: nothing of the site is left to ask, and a doubt in run B would undo every retirement of a destroyed site. A disk that was full has the same bytes whenever the power went. It happens in every such run.
I also played retirements from 5 to 45 s into a cut, on each side, with a blackout 2 s later. Those at 5 and 6 s on the small side stayed, though the witnesses returned. The proof does not cover that, nor witnesses of 0.6.1.

Another reader checked it for disks that hang. It holds if no witness could save from the retirement until it lost power: the disks then have the bytes of a blackout just before the retirement.
The search had excused a disk that was full or hung at any moment after the death, and a dark witness that had come back. It no longer does.

## Test

In lab/run/recorded, `TestARetirementBeyondACutHidesNoRunThatEndsInABlackout` and `TestARunInASiteThatLosesPowerBetweenTwoSavesIsListed` pass, and `TestARunWhoseWitnessesAreAllDestroyedIsOnNoDisk` is marked. `TestSightingsAreSavedAgainAndAgainDuringACut` in runtime/node passes.
