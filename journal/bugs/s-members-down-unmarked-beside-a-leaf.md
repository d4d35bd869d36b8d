# A member's down had no mark, though a leaf with its id might run

Status: fixed.

## Found by
The search in `internal/lab/judge/lives`, on the code that had just got [the rule for leases](../leaves-runs.md).

## How it showed
A member was the twin of a slow leaf, and the hosts restarted. When the member stopped, a watch called the id down with no mark.

## Cause
A watch forgot that a leaf's denial was marked if a member had its id.

## Fix
It keeps that, and marks the member's `down`. So it does if the leaf is a suspect, which a later run showed to be no proof of its end.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAMembersDownIsMarkedWhileALeafWithItsIDMayRun` and `TestAMemberWithADeadLeafsIDKeepsNoWatchStale`.
