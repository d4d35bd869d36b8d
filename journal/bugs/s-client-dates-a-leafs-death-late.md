# A client's watch said that a leaf had run after its death

Status: fixed.

## Found by
A model that tested the clients and connectors on real agents.

## How it showed
The agent restarted between a leaf's death and the end of its lease. The `down` had an `after` 32 s later than the death.

## Cause
The client took each gateway of a synced list to have run 30 s before. A dead leaf stays on it for a whole lease.

## Fix
A leaf's `up` names it in `leaves`, as other answers do. The client dates such a one only by its last `up`.

## Cost
Such a `down` has a wide span.

## Test
`TestALeafsDeathIsNotDatedByTheListThatStillHadIt`, which failed before the fix.
