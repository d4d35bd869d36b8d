# A frozen agent on another machine holds a denial for 3.7 s

Status: impossible. It is the price of [K10's fix](k10-second-agent-passed-over.md).

## Found by
The model that fixed K10.

## How it showed
With several agents, the manual of 0.4.0 let a frozen one hold a negative answer for a second at most. One that is reached by TLS or a tunnel now holds it for 3.7 s.

## Cause
For its first 3 s, a frozen agent looks just like a sound one at the longest supported round trip, which may be about to find the gateway.

## Fix
None. A shorter wait gives the wrong answers of K10.

## Cost
That wait.

## Tried in vain
The wait of 0.7 s, which 0.4.0 had.

## Test
`TestAFrozenAgentOnAnotherMachineHoldsADenialForASecondAtMost`, expected to fail.
