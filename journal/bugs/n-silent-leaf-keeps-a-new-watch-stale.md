# A silent leaf with a slow lease kept watches stale

Status: fixed.

## Found by
[The search with leaves](../leaves-load.md), in clean seed 420085.

## How it showed
A new watch was `stale` for up to a keep-alive and 220 s, and so were its agent's older watches of that leaf.

## Cause
The leaf could not be called up, since it might be dead, nor left out, since it might run. And the doubt was the leaf's, though only the new watch had it.

## Fix
A watch that has the leaf as up keeps it as a suspect. A new one waits for as long as an ordinary lease takes to lapse. It is then synced without the leaf and with the mark, which says that leaves that it lacks may run.
Only a leaf that a site hears, and that does not hear that site, has a slow lease for long. So no good link gets that mark.

## Tried in vain
A `suspect` with no `up` before it would name the leaf, but every reader of watches would have to learn it. It was not built.

## Test
`TestASilentLeafWithASlowLeaseKeepsNoWatchStale` in lab/run/sim.
