# A host answered leaves from the wrong address

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
With a second address as `--host-address`, no leaf behind NAT joined, and the host warned of nothing.

## Cause
The wildcard socket let the routing table choose the source.

## Fix
A host learns where each leaf's datagram was sent to, and answers from there. A leaf that has yet to call gets the published address.

## Cost
A control message for each datagram at hosts and leaves, and an entry for each leaf's address. It works only on Linux.

## Tried in vain
Always sending from the published address would break a leaf whose seed is the other one.

## Test
`TestLeavesFindAWayToTheirHost`
