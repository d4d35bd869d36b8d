# One slow verdict, or a fade elsewhere, blurred the dates of unrelated outages

Status: fixed.

## Found by
A model that reviewed the code after a test of the status page had failed in CI, and a model that played a user on a storm day.

## How it showed
- One gateway on a lossy link died. Every older `left at` and `silent at` of the center became `silent between`, and the history got a gap for the whole fleet: 8 simulated fleets of 8.
- A gateway of another district lost its link for 8 s, ten seconds after a crash. The crash lost its date: 8 of 8, and every run on real agents.
- The center was paused for 3.5 s: 8 of 8.

## Cause
1. One flag vouched for a whole watch. "One member is undecided" and "I was blind" were the same event, so the ledger doubted everything.
2. A gateway that returned in the same run made a heal for all that had gone dark within 30 s of it, whatever their ids.

## Fix
1. The watcher follows which ids are in doubt, and since when (`watch/sight.go`). A stale watch tells the ledger. Ids in doubt for 10 s get a gap in the history. Those in doubt for 20 s are out of sight, and only their dates become spans (`ledger/doubt.go`). A failed link, a move, a cut and a pause of 5 s still lose sight of all. A doubt about the hosts loses sight only of the leaves. A stale watch that has named nobody counts as blind, so a forgotten caller errs on the safe side. Readers see no change.
2. A survivor's heal concerns those whose silence began within 5 s of its own, and within 30 s only those beside it in id order.

## Cost
A death can be `silent at` though its verdict took up to 20 s, where that was 10 s. A watch's pass over its members also goes over those in doubt once more.

## What is left
The watcher searches for up to 128 members on each side of a silent one, as far as one that it has just heard. So those share its doubt. In 4 fleets of 8, the gap in the history reached the end of a fleet of 40.

## Tried in vain
Nothing was built and dropped. Adding up all ids that were ever in doubt during a stale time was rejected on paper: under a rollout, a block of ten minutes would have covered the fleet.

## Test
`TestTroubleElsewhereBlursNoDate` and `TestABriefPauseOfTheCenterBlursNoDate` failed on every seed before the fix. `TestARunThatTheCenterCouldNotSeeBlursTheDate` and `TestAStaleWatchBlursOnlyTheDatesThatItHasLostFromSight` guard the other side.
