# An isolated gateway found itself at an address that its machine had lost

Status: fixed.

## Found by
A model that tested the core on real agents.

## How it showed
A lease ended, and another gateway got the address. The first one's agent, and a client that also asked a healthy one, gave that address: for good with `--listen IP`, and otherwise for up to 8 s. That breaks P1. 0.6.1 does it too.

## Cause
With no neighbor, the node answers for its own id. It took the address that its socket is bound to, or that its core still has, for the machine's.

## Fix
An address that was the machine's when it was learned must still be.

## Cost
None.

## Test
`TestAGatewayDoesNotFindItselfAtAnAddressThatItsMachineHasLost`. The tester's script gave 77 wrong answers before the fix, and none after it.
