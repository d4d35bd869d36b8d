# An undoing from a folder in doubt sets a later retirement aside, and gives no reason

Status: open.

## Found by
[The search with slow disks](../recorder.md#the-searches-of-the-keeper), on seed 60504. Its model then excused that, and a second reader, a model, took the excuse out.

## How it showed
In simulation. A center is cut off, and restored from a backup that is older than the fleet's key. It retires a gateway and undoes that, and neither is confirmed. The other center then retires the gateway, which is.
After the heal the gateway is dark, without `order_unknown`. No outage is hidden.

## Cause
A folder in doubt is on no timeline, so its undoing passes for the retirement's successor, though no clock orders them. The manual's rule then lists the gateway, but also says why.

## Fix
None.

## Test
`TestAnUndoingFromAFolderInDoubtSetsNoLaterRetirementAsideInSilence` in lab/run/recorded is marked.
