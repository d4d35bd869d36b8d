# The history stored a running leaf's outage without its mark

Status: fixed.

## Found by

The independent check, on real agents.

## How it showed

Both hosts die, and the leaves run on. A center's watches say `down` with the mark. If a client also watches a leaf's feeder there, the history has that outage unmarked, and so do the feeds.

## Cause

An entry was marked only if no watch vouched for the gateway without a mark. Watches learn of the mark one after another, so the client's still did.
The same held for those that a new, marked list lacked.

## Fix

An outage also takes the mark of the event that has brought it.

## Test

`TestALeafsOutageIsStoredWithItsMarkThoughAnotherWatchStillLacksThat` in runtime/ledger failed before, in both forms.
