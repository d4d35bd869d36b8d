# A blink of the client's own link ruled its second agent out

Status: fixed.

## Found by
A model testing the clients.

## How it showed
While the link to a cut-off agent was down for 1.5 s, 6 of 6 requests denied its gateways at once, with no mark.

## Cause
A dial that found no route counted as proof that no agent was there.

## Fix
That is mere silence, and must last as long as any other.

## Cost
Beside an agent to which there is no route, a denial takes 3.7 s, as the manual says.

## Test
`TestABlinkOfTheClientsLinkRulesNoAgentOut`.
