# Two agents miss twin leaves behind NAT

Status: open.

## Found by
A model that tested the clients and connectors on real agents.

## How it showed
Two leaves with one id ran on two sides of a partition. Each agent found its own. Through both, every command exited 0, with no conflict.

## Cause
The client compares runs only once it has two addresses, and these have none.

## Fix
None yet. Untried: while an agent is cut off, comparing the runs of every leaf that two agents find with no address.

## Cost
None.

## Test
`TestTwinLeavesBehindNATAreAConflictAcrossAPartition` is marked.
