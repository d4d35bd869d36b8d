# A sighting from an old island doubted any later retirement

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
Two gateways had been neighbors on an island that lost power twice. Long after the heal one was retired while the other restarted. That undid the retirement, with `order_unknown`.

## Cause
The witness knew only while it ran that its sighting was older than the live timeline's present.

## Fix
It saves a moment of the live timeline by which the sighting had been made. It already did so for a run that it had not seen end.

## Cost
Two lines of the sightings file for each such sighting.

## Test
`TestASightingFromAnOldIslandCastsNoDoubt` in lab/run/recorded.
