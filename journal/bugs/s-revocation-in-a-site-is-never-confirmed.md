# `revoke` through an inner row of `--gateways` was never confirmed

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
It exited 3 with "0 of its 0 neighbors", though the whole fleet had stored it.

## Cause
Rows of one process are no witnesses, and the row knew others only if it had heard them by chance.

## Fix
If all its neighbors are rows, it looks up 16 gateways of other processes, and those that it finds are its witnesses.

## Cost
Up to 4 s, at such a row.

## Tried in vain
Nothing.

## Test
`TestARowWithNoNeighborInAnotherAgentConfirmsARevocation`.
