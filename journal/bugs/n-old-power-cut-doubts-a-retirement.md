# A power cut long before a partition casts doubt on a retirement made in it

Status: fixed.

## Found by

[The search](../recorder.md#the-searches-of-the-keeper), on plain seed 3000130. That was 1 of 2,736 runs. On a later build, plain seed 12 showed a second form.

## How it showed

In simulation. A gateway loses power with its neighbors, and stays off. In a later partition, a center gets a new disk and retires it. After the heal it is listed with `order_unknown`. No outage is hidden.
In the second form, the doubt comes from one neighbor that was off all along.

## Cause

[A center that has missed a cut's start](n-center-missed-the-cuts-start.md) names the start of the timeline as the time since which it has not seen the gateway. The neighbors' unended sightings are later than that.
They had been back for minutes without hearing the gateway. That ended their doubt only if the retirement was on another timeline, and they did not tell it to one who asked.

## Fix

A witness that had its power back before the retirement was made, and has not heard the gateway since, counts as having seen its end. So it has no doubt, and answers one that asks.
It saves by when it was back, since it may restart again before the retirement reaches it.

## Test

`TestARetirementStandsThoughItsGatewayLostPowerInAnEarlierCut` and `TestAWitnessThatWasOffAllAlongCastsNoDoubt` in lab/run/recorded. Both failed before.
