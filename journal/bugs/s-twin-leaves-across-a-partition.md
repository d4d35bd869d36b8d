# Two agents miss twin leaves behind NAT

Status: open.

## Found by
A model that tested the clients and connectors on real agents.

## How it showed
Two leaves with one id ran on two sides of a partition. Each agent found its own. Through both, every command exited 0, with no conflict.

## Cause
The client compares runs only once it has two addresses, and these have none.

## Fix
None yet. It needs each lookup and list to give the run of a leaf that has no address, which is a new field.

## Cost
None.

## Tried in vain
On paper: while an agent is cut off, the client could ask for the status of every leaf that two agents find with no address. But leaves reach both sites, so in a partition that is nearly all of them, and each range would wait for one status a leaf.
Comparing only profiles costs nothing, but misses clones, and ranges have none.

## Test
`TestTwinLeavesBehindNATAreAConflictAcrossAPartition` is marked.
