# With an RSA 4096 chain, ordinary load jammed field links

Status: fixed.

## Found by

A model that played `rejoin` with a real chain in the simulator.

## How it showed

Among 1,000, 448 requests gave up, joins took 42 s at p99, and the fleet never became exact.
No test had shown that. They padded certificates with zeros, which the wire leaves out, so their long chains were short.

## Cause

Only slow links paced their demands. On a field link, a feeder's or a joiner's chains came in one burst of several times its queue, and were asked for again. A chain that had come for a lookup or a key was fetched again for an echo.
In a crowd, a seed's answers to such demands took all its budget, so its referrals and its own lookups waited.

## Fix

Five chains are on their way at a time, and those of lookups and echoes go before a list's. Candidates are challenged a few at a time. A chain is remembered with its address, however it came.
The key exchange goes before proofs. A seed that is sending callers on keeps few chains waiting, and lets them take turns with queries.

`rejoin` at 1,000 now keeps every promise on seed 1: 2 requests gave up, both excused, and it is exact in 10 s. So does `partition`, though two builds just before had 2 or 3 violations each. Those runs had a hash of the same length in place of each gateway's signature.

## Cost

A gateway fetches some 50 long chains a second on field links, or more with a larger budget. So its first range or watch over thousands takes longer. None with the fleet's own authority, or with a key.

## Tried in vain

Having every gateway keep few chains waiting, and take turns. The most popular one then could not serve its askers: 69 requests gave up in `partition`, against 2.
A fixed rate did as well as the five in `rejoin`, but would hold a fast link to a field link's pace.

## Test

`TestACrowdGetsTheKeyFromOneSeed`, and `TestScaleFailuresKeepEveryPromiseWithLongChainsOldRevocationsAndAMissedKey` with `FERNMOOR_SCALE="300 1"`. Their padding now travels.
