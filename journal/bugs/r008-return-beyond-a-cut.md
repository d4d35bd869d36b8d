# A gateway that returned and died beyond a cut kept its old date

Status: fixed. [One form is left](n-lone-cut-is-dated-as-a-death.md). A gateway that is cut off alone still cannot be told from one that has died.

## Found by

The author of [an earlier fix](k33-false-dates.md). A model trying leads showed it on real agents.

## How it showed

It was `left at` a time 42 s before it last ran, and the history had no gap.

## Cause

On the large side, a heal widened only the dates of those that had fallen silent with the cut, and entered no gap.

## Fix

Two or more survivors in a row show where the cut was. The dark among and beside them get a span, and the history gets a gap for all whose outages may have gone unseen.

## Cost

A fade of a site widens the dates of its dark gateways. A gap names the least range that holds them all.
One survivor alone widens no earlier date, since each fade would then. And the agent gets the same datagrams, none, whether a lone gateway dies at its cut or later.

## Tried in vain

Leaving the retired out of the gap. The model found outages that were hidden so.

Stopping a dark gateway's `time` at the heal ([patch](../patches/r008-date-stops-at-the-heal.patch)), since among 32 real agents it moved on for 40 s. The random play then had false dates, from its first seed on.
It must move: one that is slow to be found after the heal, and dies just before that, looks like one that died during the cut.

## Test

`TestAnEarlierOutageLosesItsDateOnlyToACutThatMayHaveHiddenAReturn` in runtime/ledger, and `TestTheLaterOfDecisionsAndRunsStandsAndEachOutageIsListedOnceOrLiesInAGap` in runtime/store.
