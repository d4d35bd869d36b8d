# A goodbye that waited for a failed host was dated late

Status: fixed.

## Found by
A model that tried [leaves on real agents](../leaves-second-trial.md).

## How it showed
No site was sure, a host died, and a leaf said goodbye just after. A watch told of that 5 to 7 s later, and the outage was dated then, as if witnessed.

## Cause
A late goodbye is dated as a span. But its age was that of the first host's word, and did not count the wait for the other.

That wait is needed, and L3's second is only for a site that is sure. The word of a host that is not sure rules out no other run, so L2 forbids an unmarked denial. And the silent host may be sure and only slow, in which case L4 forbids the mark.

## Fix
The age counts the wait. A goodbye that is over 3 s old is dated as a span.

## Cost
None.

## Test
`TestAGoodbyeThatWaitsForAFailedHostIsNotDatedLate`, which also holds the wait to 8 s.
