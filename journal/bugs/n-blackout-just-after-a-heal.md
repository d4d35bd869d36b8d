# A blackout just after a heal keeps a gateway retired that ran behind the cut

Status: fixed. The fix also ends what had been a limit: the same blackout before the heal.

## Found by

Reading, after [the fix of its relatives](n-retirement-stands-for-want-of-a-word.md). No search played a fault so soon after a heal.

## How it showed

In simulation. A center's side of a cut loses power, retires a gateway that runs beyond the cut, and loses power again. The gateway dies meanwhile. The cut heals, and the whole fleet loses power. The gateway stays retired.

On one seed, that was so with the blackout 2, 10 and 15 s after the heal, and not with 25 or 40 s.

## Cause

A witness doubted a retirement from another timeline only while its own sighting was on the live one. After a blackout it no longer is.
That was on purpose: a blackout of the whole fleet ends a timeline too, and must not undo what is retired afterwards.

## Fix

A cut leaves a trace that a plain blackout does not: one of its two sides knows of it. A retirement already said that its maker was cut off. A sighting now says that its witness reached no majority.
With either, a witness doubts a retirement that it cannot order against a sighting from an ended timeline, and lists the gateway with `order_unknown`.

It drops the doubt for good if the retirement's timeline is known to have begun late enough. The live timeline's past shows that, or the word of the side that gave its timeline up, which now names that whole past.
An unended sighting stands for all that its witness saw until it lost power, so that goes by when the witness was back. Before it lists the gateway, it asks whether another witness has been shown the order.

The search no longer excuses a hidden outage for want of a shared clock. [Only a run that no disk has](r001-run-that-no-disk-has.md) remains.
That excuse had also covered a plain loss (one cut, seed 2195): witnesses that had all just restarted rested their flash, and never saved a run of 20 s. The return of a gateway that was gone for over a minute is now saved with no rest.

## Cost

A gateway that died behind a cut, and was retired only afterwards, is listed again if one side lost power before that and its witnesses after it. That is the manual's rule.
So is one that an agent retires in a black start, before half of the fleet is back, if a late witness has a sighting that may be later.

## Tried in vain

The witness saved that it was waiting for a word, and listed the gateway at its next start. That mended the blackouts after 10 and 15 s. After 2 s no witness had the retirement yet, and 13 of 200 runs of the new search still hid an outage.

The first form of today's fix had three mistakes. It took an unended sighting for the run's end, which hid an outage. Reading found that, and 300 runs of the searches had not.
It did not ask others, and did not keep when a witness was back across two timelines. Those lost a good retirement in 2 of 500 runs (slow disks, seeds 1121 and 1130) and in a story. An answer from a later timeline did not count at first, which lost one in the next 2,300 (plain seed 7200021).
A witness that was itself cut off asked in vain, which lost 3 in the next 1,900 (7300602, 7300818 and 7400095). It now waits for the heal.

## Test

In lab/run/recorded, `TestABlackoutJustAfterAHealHidesNoRun` and `TestARunBehindACutIsListedThoughItsWitnessesLosePower` failed before. `TestARetirementAfterABlackoutOutlastsALateWitness` has the other side.
The last six tests of `blackouts_test.go` have those mistakes and the unsaved run.
`TestNorIfAllLosePowerSoonAfterThatCutHeals` is a search with that blackout.
