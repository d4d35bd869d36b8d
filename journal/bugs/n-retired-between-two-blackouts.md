# A retirement between two blackouts of a cut-off center outlasts the gateway's last run

Status: open.

## Found by

[The search of the recorder](../recorder.md), once its excuse needed every condition of [the limit](r001-run-that-no-disk-has.md). The earlier excuse covered any two power cuts of centers in one partition.

## How it showed

In simulation. A center's whole side of a cut loses power and returns. The center retires a gateway that runs on the other side, and that dies later. The center's side loses power again. After the heal the gateway stays retired, though its neighbors saw the run and never lost power.

## Cause

The retirement is dated on a clock that began and ended within the cut. So its age says only that it is older than the last blackout, and the neighbors' sightings are older than that too. A retirement stands unless a sighting is known to be later.

## Fix

None yet. No clock shows the order, so the gateway should be listed with `order_unknown`.
A plan, not built: each timeline names the last known moment of those before it (`register/past.go`). A side that takes up a live timeline which is in its own past knows that it has run beside that one. So a retirement on a timeline in between was made no earlier than that last moment plus its own reading. The side could say so in the second register, and a neighbor with a later sighting would list the gateway. One that died before the cut would stay retired. A center that was alone has no sighting on the timeline in between, so its past would have to name that too.

## Test

`TestARunBehindACutIsListedThoughTheCentersSideLosesPowerTwice` in lab/run/recorded is marked. The search does not excuse it, and so fails on the seeds that meet it.
