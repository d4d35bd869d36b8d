# A dead leaf's lease kept a watch stale, though a member had its id

Status: fixed.

## Found by
[The second trial of leaves](../leaves-second-trial.md#finds), on real agents.

## How it showed
A leaf was killed, and a member started with its id. The center's watch was `stale`, and its outage list incomplete, for 30 to 58 s.

## Cause
A leaf that has a lease and does not answer is neither up nor down. It stayed in doubt until the lease lapsed, unless clients already had it as up.
That took no account of a member with its id. And clients counted as having it only if no watch of any range had opened or closed since it was last found.

## Fix
An id that a member has is in no doubt. A silent leaf keeps watches stale only if some client that watches it has not been told of it.
Such a client is now told when that member goes down, which the leaf's `up` for older clients used to hide.
A new watch still waits for a silent leaf whose id no member has, which is a known issue.

## Test
`TestAMemberWithADeadLeafsIDKeepsNoWatchStale` and `TestASilentLeafMakesNoWatchStaleThoughOthersHaveComeAndGone` in lab/run/sim.
The trial's own case was not traced. In a shorter repeat of it on real agents, no watch was stale, with the fix or without it.
