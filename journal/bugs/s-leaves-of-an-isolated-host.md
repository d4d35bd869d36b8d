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

At first every denial and list then took the whole timeout, as a second tester showed: an isolated agent holds its requests. A host that has given up its last neighbor now refuses as soon as it has asked its own leaves.

## Cost
A request about a silent leaf whose lease still runs at that host can take the whole timeout. A program that asks only such a host gets `retry` after a quarter of a second, and must ask again.

## Test
`TestTheLeafOfAnIsolatedHostIsNotDenied`, and `TestAHostWithNoNeighborsSaysSoonWhatItReaches`. Both failed before their fixes.
