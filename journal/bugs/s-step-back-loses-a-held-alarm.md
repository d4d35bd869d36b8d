# A step back of the clock lost a held alarm

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
With a delay of 40 s, an outage of 62 s was never sent, since the center's clock was set back by 30 s in it.

## Cause
The feed saw a step only if the time of day fell below that of the `down`.

## Fix
The `unrecorded` gap of the step releases all that is held. That of a restart has a new tag in its cursor, and releases nothing.

## Cost
Short outages are sent if they span a step. A step back while the agent is stopped still shortens an outage, unless it is larger than the time waited.

## Test
`TestAQuietHistoryHasOnlyTheLongOutages` in directory.
