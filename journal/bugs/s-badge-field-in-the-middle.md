# Beside the last build, a revoked leaf was never told

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
With hosts on one build and leaves on the other, a revoked leaf warned `isolated`, and kept trying.

## Cause
A new field of the Badge came before its revocations.

## Fix
That field trails.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestABadgeOfTheFirstReleaseStillEndsALeaf`.
