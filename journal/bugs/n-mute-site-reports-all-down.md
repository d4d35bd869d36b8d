# An agent of several gateways that could not send reported the fleet as down

Status: fixed.

## Found by
A model that checked a record of requests to the core.

## How it showed
With 2 to 5 rows of 20, and all that the agent sent lost, its watch and history had a `down` for every other gateway after 32 to 38 s. In another form, one gateway was reported down if it faded just before the link failed.

## Cause
[The first fix](r133-site-without-its-link-reports-all-down.md) took any datagram from outside for a working link. And it tested the link only before a search, though the verdict falls during it.

## Fix
Only an echo or an answer from outside shows that the link works. Such an agent takes a denial only if a second search repeats it, after that proof. With none but housemates left it counts as cut off, as a lone gateway with no neighbors does.

## Cost
At an agent of several gateways, a `down` for silence takes one more round trip and one more search.

## Tried in vain
Taking the first denial if the link had worked in the last 1.5 s. A fade of the member and a second without the link add up to a verdict, which showed on 1 seed of 6.

## Test
`TestAProcessOfSeveralGatewaysTakesNoVerdictThatItsOwnLinkExplains`, which fails in 9 of its 18 cases without the fix.
