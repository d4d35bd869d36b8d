# A leaf kept a stale translation for ever

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
A router's outer address changed, and its old entries stayed. After five minutes a running leaf was still `retry`, and a restarted one `not_found`.

## Cause
The leaf's tries, from one port and never 30 s apart, kept the dead entries alive. The members' cure was off for leaves.

## Fix
After 4 s of silence, some tries leave from a fresh port, and the leaf keeps to that if it is answered. A flag in its terms keeps a routed leaf's address right meanwhile.

## Cost
A socket and a goroutine for each silent host. A host of an earlier build gives no address for a leaf on that port.

## Tried in vain
One spare port for all hosts. It could not be replaced while any host had answered it, and one run of ten took 85 s, against 26. Changes of way also passed for a short binding.
See [a leaf's ways](../leaves-ways.md).

## Test
`TestLeavesFindAWayToTheirHost`
