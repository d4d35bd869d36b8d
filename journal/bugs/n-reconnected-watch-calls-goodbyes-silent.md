# After a broken stream, a client called goodbyes silent

Status: fixed.

## Found by
A model testing the watches on real agents.

## How it showed
The client's link dropped for 8 s. Its agent heard a clean stop and a last gasp meanwhile, and the watch gave both as `silent`.

## Cause
A new stream only leaves such gateways out, and the client made their `down`s up.

## Fix
It first asks that agent's outage list for them, and takes a goodbye of the run that it knew.

## Cost
The `synced` after a break waits for that request, for up to 0.7 s and four round trips. If the list takes longer, the gateways are `silent` as before. The client keeps a boot number for each gateway and agent.

## Tried in vain
Taking the first sighting of an outage that spans a gap. A model testing the fix showed that a later crash then passed for a clean stop.

## Test
`TestAGoodbyeDuringABreakOfTheStreamKeepsItsReason`.
