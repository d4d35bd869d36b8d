# An earlier run's long lease kept a dead leaf up

Status: fixed.

## Found by
The search in `internal/lab/judge/lives`.

## How it showed
A run with a short keep-alive crashed while an earlier one's long lease went on. Watches had it as `up` for the rest of that.

## Cause
A host sent news only when the last of a leaf's leases had lapsed.

## Fix
It also does when the present run's has. The id is then a `suspect` until the other lapses, since that may be a twin's. A later watch that lacks it dates its end by that suspicion.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAnEarlierRunsLongLeaseDoesNotKeepALeafUp` and `TestASuspectThatANewWatchLacksRanOnlyUntilALeaseBeforeItsSuspicion`.
