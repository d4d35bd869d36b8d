# A leaf was denied before it tried its backup link

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
The router behind the Ethernet died. Four to six leaves of six were denied for a moment, though their modems worked.

## Cause
Other uplinks were tried only once the leaf was isolated, which is when its leases lapse.

## Fix
From 4 s on, each second try takes another way. The address that the answer comes to shows which one works.

## Cost
From then on, the usual way has half of the tries.

## Tried in vain
See [a leaf's ways](../leaves-ways.md).

## Test
`TestLeavesFindAWayToTheirHost`
