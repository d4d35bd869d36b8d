# On an overrun machine, gateways with clients starve the others, which are denied

Status: fixed.

## Found by
A storm of 60,000 on real machines. The model that worked on slow machines read that machine's profile.

## How it showed
Gateways of one slow machine were evicted 965 times and denied 40 times, from 11 s into the storm. `scripts/throttle.py` at 5% showed 15 to 121 evictions.

## Cause
Each request and each save took a whole turn out of line, which was half of the process's time. Each pass of the loop also began with half a second of whole turns.

## Fix
[Fair turns](../fair-turns.md). Three throttled runs then had 0, 0 and 2 evictions. A process that gets too little time for even the shortest turns is still denied: once in a run at 3.5%.

## Cost
On such a machine a request begins up to one pass later.

## Tried in vain
Requests in line without the rule for passes had 499 evictions, in one run.

## Test
`TestARequestTakesNoTurnFromALineThatIsFarBehind`, `TestALongPassHasTheRestOfItsTurnsCutShortAndThoseOfTheNext` and `TestAnAlarmGetsNobodyInASlowProcessEvicted`.
