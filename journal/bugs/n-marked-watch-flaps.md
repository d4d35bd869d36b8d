# A watch went `stale` every few seconds beside a gateway that is cut off

Status: fixed.

## Found by
The fault search, on seed 39000329, and then on clean seed 39001433.

## How it showed
In a settled fleet, two watches went from `synced`, marked `partitioned`, to `stale` and back every 14 s. 4 of 12 replays ended with one stale.

## Cause
One gateway counted as cut off, since its seeds were silent. A search that takes its denial marks the watcher for about 3 s. When that mark ended, the watch listed its ranges again, and so took the denial again.

## Fix
Such a list stays marked, and one search of the same ids runs beside it, ever more seldom, up to every 16 s. Only one that is not marked has the ranges listed again. 1 of 40 replays then ended stale, as searches there are marked only some of the time.

## Cost
The mark outlasts its cause by up to 16 s, and by no longer than it has lasted.

## Tried in vain
A first such search only after 8 s kept watches marked for over 30 s after junk.

## Test
`TestAMarkFromAnothersDenialLastsAsLongAsTheDenial`.
