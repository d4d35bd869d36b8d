# An isolated leaf among a client's agents was denied, and had its feeder refused

Status: fixed.

## Found by
A model that tested the clients and connectors on real agents.

## How it showed
`lookup` denied that agent's own gateway, with the mark. Later every range over its feeder was a `retry`.

## Cause
A leaf sent the lookup of its own id to a host, and gave up only at the deadline, with a reason that the client did not take for isolation.

## Fix
It refuses at once, as a member with no address does.

## Cost
None.

## Test
`TestAnIsolatedLeafSaysSoWhenItIsAskedForItself`, which failed before the fix.
