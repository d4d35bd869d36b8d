# One lost question to a host hid a conflict

Status: fixed.

## Found by
A model that traced a failing test.

## How it showed
In the simulator, a member and a leaf shared an id, and a lookup found the member with no conflict.
The test failed with 59 of 400 values of `-shift`, and with as many at eeb0b438. So the bug was old, and other changes had only moved the test's own seed onto it.

## Cause
Only the hosts know of such a conflict. A lookup asks one of them. If no word comes in time, it asks both sites and the members at once.
It ended as soon as the members found the id, which could be a few milliseconds before the hosts' word.
A range did wait for that word, but only for the first try.

## Fix
Lookups and ranges follow one rule: a member with a listed leaf's id waits for a host's first word, for up to three tries. The test now passes with all 400 values.

## Cost
While the hosts are silent and not yet given up, such a member is given after about three tries instead of one. A try is 250 ms and a round trip's timeout.
If no host's word comes in three tries, it is still given with no conflict. Fleets without leaves are not affected.

## Tried in vain
Nothing.

## Test
`TestARefusedLookupEndsNoConflict`, unchanged.
