# A client denied and retired a leaf that one of its agents reached

Status: fixed.

## Found by
A model that tested the clients and connectors on real agents.

## How it showed
One agent was a host that a partition had left alone with a leaf. Through both agents, `range`, `audit`, `outage` and a watch left that leaf out with no mark, and `--retire` retired it.

## Cause
The client took an isolated agent for one that reaches only itself.

## Fix
An isolated host that has leases is excused only once its first attempt has ended. Its refusal lists the leaves that it found. The dark of an outage list are looked up through it.

## Cost
While such a host is among the agents, a denial waits for its refusal. For a silent leaf that can take the whole timeout.

## Test
`TestTheLeafOfAnIsolatedHostIsNotDenied`, which failed before the fix.
