# A witness that died at its alarm undid a retirement

Status: fixed.

## Found by
The recorder's search, once it had storms (seed 297).

## How it showed
In simulation, with no cut. A storm took a gateway, and 2 s later a neighbor. The gateway was retired 7 s after its death, and listed again with `order_unknown` when that neighbor returned. A test that aims at this failed on 5 seeds of 12.

## Cause
At its alarm the neighbor saved that it might be cut off for the next 12 s. No other had answered yet, so it later believed nobody to have been on its side.

## Fix
That save now promises the next after 2 s, which has those who answered.

## Cost
One more save of the sightings for each alarm.

## Test
`TestARetirementOutlastsAWitnessThatDiedAtItsAlarm` in lab/run/recorded.
