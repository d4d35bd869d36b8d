# A client's watch gave an unseen death as witnessed

Status: fixed.

## Found by
A model testing the clients.

## How it showed
A `down` had no `after`, and was dated 28 to 40 s late.

## Cause
One that a lookup settled was made anew, and one before the first `synced` had no earlier bound.

## Fix
It keeps the agent's dates. If it has none, or another agent or a lookup had it up since, it spans from then until now. The first fix overlooked the other agent, and dated a death too early.

## Cost
None.

## Test
`TestADownThatALookupSettlesKeepsItsDates`, `TestADeathIsNotDatedByAnAgentThatLostItEarlier`, `TestADeathBeforeTheFirstListWasCompleteIsNotWitnessed`.
