# Restarts passed for a block, and held the whole fleet's dead

Status: fixed.

## Found by
A model that traced the generated storms for refusals.

## How it showed
In `bad-rollout` at 1,000, ranges over feeders with several crashing gateways gave up. Two thirds of their attempts waited for a hold, though nothing was blocked.

## Cause
A gateway that is off is tried through relays too. Its next run took each such relay for its path, and answered through it. A relay that carried two such pairs, one through a second relay, then took itself for the way between two sides.

## Fix
For its first 2.3 s, a run that remembers a fleet learns a path only from an answer to its own call. It answers all else directly. It is not acknowledged meanwhile unless its neighbors hold it, so no denial rests on this.

## Cost
A gateway that restarts behind a block may find its relays up to 2.3 s later.

## Tried in vain
The same rule for a first start made a fleet that reaches only two hubs take 34 to 44 s to found, against 11 to 28. Ignoring the calls of helpers for that time too gained nothing.

## Test
`TestAGatewayThatRestartsAnswersWithoutRelays`. Ten restarts sent 81 datagrams through relays before the fix, and 29 after it.
