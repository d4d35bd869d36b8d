# A run of a moment, just after a retirement, does not end it

Status: fixed.

## Found by

A model's random search with real agents. It saw 3 of 168 gateways stay retired. Played again on 0.6.1, it was 1 of 168.

## How it showed

A frozen gateway was retired, thawed, was found, and stopped 0.2 s after the retirement. The centers were killed just after they had decided. It stayed retired.

## Cause

A sighting must be surely later than the retirement. The timeline has a margin of 5 s, and an entry's age loses up to 0.2 s at each hop. So the whole run lay within the error, and the doubt went to the retirement.

## Fix

A new retirement starts up to 5 s old, but at least half a second younger than the outage as its maker knows it. A verdict counts as 1.5 s of silence. So a run that the maker has not seen lists the gateway, and one whose end it has seen does not.

Among 36 real agents, 20 frozen gateways were retired, thawed, and stopped within 0.5 s:

| Retired | Stayed retired in 0.6.1 | With the first fix, which gave a verdict no time | Now |
|---|---|---|---|
| 7 s after they went dark | 9 | 0 | Not run again |
| At once | 13 | 11 | 0 |

Waiting out the error before the command returns would also have done, but would cost each request half a second.

## Cost

A gateway that dies beyond a cut up to 5 s before it is retired is listed again.
A retirement within 1.5 s of a goodbye starts with no age. To be missed then, the gateway would have to start, join and stop again within half a second of it.

## Test

`TestAMomentsRunJustAfterARetirementEndsIt` in protocol/register.
