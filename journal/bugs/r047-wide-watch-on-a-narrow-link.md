# A watch goes stale if its link cannot carry the roll call

Status: open.

## Found by

The model that built [roll calls](../checking-a-list.md), by arithmetic.

## How it showed

From about 16,000 members on 64 kbit/s. The watcher's rig shows it with as many pages. The watch says `stale`, and reports nothing false.

## Cause

Each page needs a question every 16 s, within a quarter of the budget.

## Fix

None was tried. It needs callers that call other callers, which is a change of the protocol.

## Test

`TestAWideWatchStaysSyncedOnANarrowLink` is expected to fail.
