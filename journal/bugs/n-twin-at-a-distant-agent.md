# A first lookup misses the twin at a distant agent that is cut off

Status: impossible.

## Found by
A model testing the clients.

## How it showed
At a round trip of 1.2 s to the cut-off agent, `lookup` gave one address as sure, 6 times of 6.

## Cause
A `found` waits about a second for the others. In that second a new client hears nothing from such an agent, which looks just like one that is off.

## Fix
None that keeps that second. A longer wait was not built: it would hold every `found` for 4 s beside an agent that is off.

## Cost
None.

## Test
`TestAFirstLookupWaitsForADistantAgentThatIsCutOff`, expected to fail.
