# A cut that healed while the watch was stale left a false date

Status: fixed.

## Found by
A model that tried the day's fixes on real agents.

## How it showed
A gateway died beyond a cut, which healed while trouble elsewhere kept the center's watch stale. It stayed `silent at` the cut, in no gap.

## Cause
[The fix for blurred dates](s-one-slow-verdict-blurs-every-date.md). A heal widened only the dates for which a watch vouched, and left the rest to the next `synced`. That no longer doubts those in sight.

## Fix
A heal widens the dates of all that are in sight.

## Cost
None.

## Test
`TestAHealWhileTheWatchIsStaleForOthersBlursTheDatesBeyondTheCut`, which failed before the fix.
