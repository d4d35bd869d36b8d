# Two agents miss twin leaves behind NAT

Status: open. It is fixed for lookups, `status` and watches, if the two have different profiles.

## Found by
A model that tested the clients and connectors on real agents.

## How it showed
Two leaves with one id ran on two sides of a partition. Each agent found its own. Through both, every command exited 0, with no conflict.

## Cause
The client compares runs only once it has two addresses, and these have none.

## Fix
The client also compares runs if two agents give such a leaf with different profiles, which costs nothing in a sound fleet.
On real agents, `lookup`, `status` and the watch then showed the conflict, and `lookups`, `range` and `audit` did not.
Those, and clones with one profile, would need each answer to give the run of a leaf that has no address. That is a new field.

## Cost
None.

## Tried in vain
On paper: while an agent is cut off, the client could ask for the status of every leaf that two agents find with no address. But leaves reach both sites, so in a partition that is nearly all of them, and each range would wait for one status a leaf.

## Test
`TestTwinLeavesBehindNATAreAConflictAcrossAPartition` and `TestAWatchShowsTwinLeavesBehindNAT` pass. `TestNeitherAListNorEqualProfilesHideTwinLeaves` is marked.
