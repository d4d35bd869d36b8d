# A watch kept a twin that had stopped beside a slow one

Status: fixed.

## Found by
The search in `internal/lab/judge/lives`.

## How it showed
The hosts knew only the slow twin any more, whose last word was the older. The watch had the other as up, for up to an hour.

## Cause
It passed over any word that was older than its last.

## Fix
An older word of another run has that run called. It is given if it answers, and the id is a suspect if not.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAWatchKeepsNoTwinThatHasStoppedBesideASlowOne`.
