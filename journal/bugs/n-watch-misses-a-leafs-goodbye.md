# A watch showed a leaf as up after its goodbye

Status: fixed.

## Found by
[The search with leaves](../leaves-load.md), in 1 of 6,700 runs: clean seed 330067, with certificates.

## How it showed
The watch was synced, and had the leaf as up for 45 s after its goodbye.

## Cause
The host that had the goodbye sent news, and the watch checked the leaf. A check asked one host first, and took its word that the leaf ran.
That host may have a lease and no goodbye: because the goodbye was lost on the way, or because it is not the leaf's holder.
Both were reproduced in tests. The seed itself was not traced. It failed before the fix, and passes with it.

## Fix
A check also asks the hosts that have sent news of the leaf, and finds it only once they have spoken or are given up. A goodbye cancels that run's lease, as in a lookup.
The watch goes on asking those hosts until it has found the leaf again, so a later check does not bring it back.
A leaf also says goodbye, once, to each other host that may have a lease. That is for watches that open later.
A host also begins each new feed with the leaves that have lately said goodbye, so that a watch which opens after one that was lost asks that host too.

It costs a question to each host that has sent news. If that host fails just then, an `up` waits for it for about 6 s.
Asking all hosts in each check would be simpler, but is up to 16 questions a leaf for a new watch of the fleet. That was not built.

## Test
`TestAWatchHeedsAGoodbyeThatReachesOnlyOneSite`, `TestAWatchThatOpensAfterAGoodbyeThatOneSiteMissedLacksTheLeaf` and `TestAGoodbyeEndsTheLeaseAtAHostThatIsNotTheHolder` in lab/run/sim.
