# A first lookup missed the twin at a distant agent that was cut off

Status: fixed.

## Found by
A model testing the clients.

## How it showed
At a round trip of 1.2 s to the cut-off agent, `lookup` gave one address as sure, 6 times of 6.

## Cause
A `found` waited about a second for the others, and 0.1 s for one behind a tunnel on loopback. In that time a new client hears nothing from such an agent, and so not that it is cut off.

## Fix
A `found` waits until each other agent has said whether it is cut off, or is ruled out as for a denial.

## Cost
Beside a distant agent that is off, a command's `found` takes 3.7 s, not one. So does a Go client's after an idle spell. None is refused for it.

## Test
`TestAFirstLookupWaitsForADistantAgentThatIsCutOff`.
