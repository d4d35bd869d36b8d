# A frozen agent on another machine holds a denial for 3.7 s

Status: impossible. It is the price of [K10's fix](k10-second-agent-passed-over.md).

## Found by
The model that fixed K10.

## How it showed
With several agents, the manual of 0.4.0 let a frozen one hold a negative answer for a second at most. One that is reached by TLS or a tunnel now holds it for 3.7 s. So does a machine that is switched off, and a command with a timeout under 4 s then always says retry.

## Cause
For its first 3 s, a frozen agent looks just like a sound one at the longest supported round trip, which may be about to find the gateway.

## Fix
None. A shorter wait gives the wrong answers of K10. The retry says what timeout is needed. A Go client's attempts add up, so its second of 3 s is answered.

## Cost
That wait.

## Tried in vain
The wait of 0.7 s, which 0.4.0 had. A second model tried to refute the argument, by reading:

- A frozen agent's kernel completes the TCP handshake, which would give the round trip. But so does a tunnel or a radio's proxy in front of a sound, distant agent.
- A round trip that was measured earlier does not bound the next: a sound link may fade for 1.5 s, which is already over the second.
- With TLS on loopback, the kernel shows that the handshake lies unread. But a sound agent makes those one at a time, so in a crowd it looks the same.
- The first agent's fleet cannot tell whether the second is off or beyond a cut, which is just when its word matters.

## Test
`TestAFrozenAgentOnAnotherMachineHoldsADenialForASecondAtMost`, expected to fail, and `TestShortAttemptsAddUpBesideAnAgentThatIsOff`.
