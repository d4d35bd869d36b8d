# A dual-stack gateway stayed at the address of an IP version that had failed

Status: fixed.

## Found by
A model testing the core on real agents. The model that fixed it found the second form.

## How it showed
A gateway's router stopped passing the version that it gave out. If a local client listed its own feeder, all others went on finding it at the dead address, in 6 runs of 10.
With a second gateway on its machine, it was found there in 2 runs of 4, and stayed cut off in the other 2.

## Cause
Any datagram counted as proof that its version worked, even one that the gateway had sent to itself. Two gateways of one machine also held each other at the dead address, so neither was ever alone, and one that got out relayed for the other.

## Fix
Only a datagram from another machine, and from no side link, is such proof. Without proof for 8 s, a gateway gives up even a pinned address for the other version, and answers peers by the version that they came by.
It takes no change of version from a gateway of its own machine, and relays nothing across versions for one. Both forms then passed 10 runs of 10.

## Cost
None is known. A site of several machines needed [a fix of its own](n-site-keeps-a-dead-ip-version.md).

## Tried in vain
In the second form, the rules about addresses alone failed 6 runs of 8, the rule about relays alone 5 of 7, and both 5 of 7. The answers still left by the dead version.

## Test
`TestOnlyADatagramFromBeyondShowsThatAnAddressIsInUse` and `TestAGatewayOfTheSameMachineKeepsNoDeadIPVersionAlive`.
