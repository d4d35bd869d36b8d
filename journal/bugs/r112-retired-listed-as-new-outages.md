# Old retirements were listed as outages that lasted until an upgrade, a start or a trim

Status: fixed.

## Found by

Models testing the manual and the forwarder. One testing the operator's tools found the two later forms.

## How it showed

`outage --history --since` listed gateways that had been retired before that time. A retirement that was heard after a cut ended its outage at the heal, as exact. And a return made the whole retirement one outage.

## Cause

The event had no date of the retirement. And the neighbors' undoing came just before the watch's `up`, and passed for an operator's.

## Fix

`retired` has `retired_at`, which ends the outage. A gateway that is first known as retired has no outage. An undoing says whether a run has made it, and if that has just begun the watch has 5 s to see the gateway up. If it does not, that is a new outage.

## Cost

Where the neighbors' clocks are over 5 s wrong, an `unretired` may still come just before the `up`. The command passes over that.
If the center was not watching when it heard of that run, or a gateway of 0.6.0 told of it, the outage still spans the retirement.

## Tried in vain

Entering the new outage at once. The model found one invented where the center stopped within that second.

## Test

`TestAnOutageKeepsItsTrueEndWhateverIsToldOfItLater` in ways/outages, and `TestTheLaterOfDecisionsAndRunsStandsAndEachOutageIsListedOnceOrLiesInAGap` in runtime/store.
