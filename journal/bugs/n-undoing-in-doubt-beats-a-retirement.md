# An undoing from a folder in doubt sets a later retirement aside, and gives no reason

Status: fixed.

## Found by
[The search with slow disks](../recorder.md#the-searches-of-the-keeper), on seed 60504. Its model then excused that, and a second reader, a model, took the excuse out.

## How it showed
In simulation. A center is cut off, and restored from a backup that is older than the fleet's key. It retires a gateway and undoes that, and neither is confirmed. The other center then retires the gateway, which is.
After the heal the gateway is dark, without `order_unknown`. No outage is hidden.

## Cause
A folder in doubt was on no timeline, so its undoing passes for the retirement's successor, though no clock orders them. The manual's rule then lists the gateway, but also says why.

## Fix
- Such a decision is now dated on the timeline that its gateway has, like any other. When the doubt ends, that gives it its age, so the later of the two stands.
- A restart in between loses that timeline. So every entry now names the retirements that it follows, as it did the undoings. One that does not name another has crossed it, and the list then says `order_unknown`, whatever the dates are.

The second also mended seed 330343 of the search, where a clock that was behind had hidden the crossing.

## Cost
An entry has up to 32 names of 4 bytes, for 16. A first undoing has one, where it had none.
An undoing that has crossed a retirement with no order now always says `order_unknown`. It used to say nothing if its date was the later.

## Test
`TestAnUndoingFromAFolderInDoubtIsOrderedLikeAnyOther` in lab/run/recorded.
