# A cut into exact halves hides a run that ends in a blackout

Status: fixed.

## Found by
[The search](../recorder.md#the-searches-of-the-keeper) with slow disks, on seed 501345.

## How it showed
In simulation. Twelve gateways are cut into six and six. A center retires one that runs in the other half, which loses power two minutes later. After the heal it stays retired.

## Cause
[The doubts about such a run](r001-run-that-no-disk-has.md) need a side that knows that it is cut off. In a small fleet that means under half, so neither side did.

## Fix
A gateway that reaches exactly half saves its sightings as the small side does.

## Test
`TestARunBeyondACutIntoHalvesIsListed` in lab/run/recorded.
