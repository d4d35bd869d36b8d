# A retirement between two blackouts of a cut-off center outlasts the gateway's last run

Status: fixed.

## Found by

[The search of the recorder](../recorder.md), once its excuse needed every condition of [the limit](r001-run-that-no-disk-has.md). The earlier excuse covered any two power cuts of centers in one partition.

## How it showed

In simulation. A center's whole side of a cut loses power and returns. The center retires a gateway that runs on the other side, and that dies later. The center's side loses power again. After the heal the gateway stays retired, though its neighbors saw the run and never lost power.

## Cause

The retirement is dated on a clock that began and ended within the cut. So its age says only that it is older than the last blackout, and the neighbors' sightings are older than that too. A retirement stands unless a sighting is known to be later.

## Fix

No clock shows the order, so the gateway is listed with `order_unknown`.
Each timeline names the last known moment of those before it. A side that takes up a live timeline which is in its own past has run beside that one. So a retirement on a timeline in between was made no earlier than that last moment plus its own reading.
The side says so in a third register, with one entry for each such timeline, and a neighbor whose sighting may be later lists the gateway. One that died before the cut stays retired.

A gateway may have saved nothing of the timeline in between, so it names each that its past does not put earlier. For an older one that is harmless, since a later sighting ends such a retirement anyway. [With no word at all](n-retirement-stands-for-want-of-a-word.md), the gateway is listed too.
A side whose timeline has lasted until the heal says that too. Otherwise one of its gateways that was off at the heal would raise the doubt where ages had shown the order.

## Cost

A gateway that died on the far side shortly before such a retirement is listed again. *Shortly* is the time for which the center's side was off, and the age of its last save.

## Test

`TestARunBehindACutIsListedThoughTheCentersSideLosesPowerTwice` in lab/run/recorded, and the search there.
