# A witness from a forgotten timeline undoes a retirement

Status: fixed. It came with [the fix for a blackout behind a cut](n-blackout-just-after-a-heal.md). Before that, the same rule hid outages instead.

## Found by

[The search](../recorder.md#the-searches-of-the-keeper), on plain seeds 7600474 and 7600897. That was 2 of 2,000 runs.

## How it showed

In simulation. A gateway is retired in or just before a partition, and that is confirmed. A neighbor that has been off for long returns, and the gateway is listed again with `order_unknown`. No outage is hidden.

## Cause

The neighbor's sighting is on a timeline that the live one's past lacks: one of a side that a heal has replaced, or one from over four blackouts ago.
So no other witness can compare its own sighting with that one. To the neighbor it looks like a run behind the retirement's own partition.

## Fix

The witnesses that ran through that heal know both timelines. They now save the last eight such handovers, and answer for a sighting on a timeline that they gave up.
A sighting that was moved to the new timeline also lost 3 s, so that its witness seemed to have missed the end of the run. That was the untraced loss of plain seed 9100060.

## Cost

One more small file, which is written after such a heal. A witness that returns after nine of them, or finds no neighbor that ran through its own, still has the gateway listed.

## Test

`TestAWitnessFromAForgottenTimelineCastsNoDoubt` in lab/run/recorded and `TestNorDoesOneThatReturnsAfterARollout` failed before, as did that seed in `TestAnOldSightingWaitsForTheHeal`.
