# An outage was in neither the history nor a gap

Status: fixed.

## Found by

Models testing the forwarder and what is stored. One that checked the history from outside saw the late gap.

## How it showed

1. A trim took an outage's `down`, and kept its `up`.
2. A picture was widened to a range that had only been viewed.
3. A gateway died just before its center stopped, and the gap began after that.
4. A gateway had an outage while the inventory lacked it.

## Cause

The history stored its gaps, and took all else for covered. Their starts came from the watching, with no time for a verdict.

## Fix

A trim leaves a head: a gap with no start, and one restated event for each outage that was open. The file names the ranges that it is not recording, and since when, and the run that records one again enters that gap. Each gap begins 30 s early.
A reply that is not complete names its open gap too. In a history that 0.6.0 has trimmed, the first gap reaches to the last event that may end an outage with no start.

## Cost

A trim writes each event anew, where it copied bytes. Gaps are 30 to 35 s longer. After an upgrade, a history that 0.6.0 has trimmed in its last run gets one gap with no start.

## Tried in vain

Noting an outage outside the inventory only at its end, and in memory. The model found holes after restarts and cuts.

## Test

`TestTheLaterOfDecisionsAndRunsStandsAndEachOutageIsListedOnceOrLiesInAGap` in runtime/store.
