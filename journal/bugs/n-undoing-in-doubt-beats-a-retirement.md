# An undoing from a folder in doubt sets a later retirement aside, and gives no reason

Status: open. It is fixed unless the undoing has the later date, as by a clock that is ahead.

## Found by
[The search with slow disks](../recorder.md#the-searches-of-the-keeper), on seed 60504. Its model then excused that, and a second reader, a model, took the excuse out.

## How it showed
In simulation. A center is cut off, and restored from a backup that is older than the fleet's key. It retires a gateway and undoes that, and neither is confirmed. The other center then retires the gateway, which is.
After the heal the gateway is dark, without `order_unknown`. No outage is hidden.

## Cause
A folder in doubt is on no timeline, so its undoing passes for the retirement's successor, though no clock orders them. The manual's rule then lists the gateway, but also says why.

## Fix
Such an undoing still has a date. A retirement with a later date cannot be the one that it followed, so the two have crossed, and the list says `order_unknown`. The date only decides about that mark: the gateway is listed either way.

## What is left
With a wrong clock the dates show nothing. The undoing would have to name the retirement that it follows, as retirements name undoings.

## Test
`TestAnUndoingFromAFolderInDoubtSetsNoLaterRetirementAsideInSilence` in lab/run/recorded. `TestNorDoesOneByAClockThatIsAhead` is marked.
