# A power cut long before a partition casts doubt on a retirement made in it

Status: open.

## Found by

[The search](../recorder.md#the-searches-of-the-keeper), on plain seed 3000130. That was 1 of 2,736 runs.

## How it showed

In simulation. A gateway loses power with its neighbors, and stays off. In a later partition, a center gets a new disk and retires it. After the heal it is listed with `order_unknown`. No outage is hidden.

## Cause

[A center that has missed a cut's start](n-center-missed-the-cuts-start.md) names the start of the timeline as the time since which it has not seen the gateway. The neighbors' unended sightings are later than that. They have been back for minutes without hearing the gateway, but that ends no doubt.

## Test

`TestARetirementStandsThoughItsGatewayLostPowerInAnEarlierCut` in lab/run/recorded is marked.
