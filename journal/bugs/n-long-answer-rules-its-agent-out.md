# A long answer that overflowed a queue ruled its agent out

Status: fixed.

## Found by
A model testing the client's last fixes.

## How it showed
One center's list crossed 64 kbit/s with a queue of 96 kB, under cubic or reno. 7 of 8 merged lists were complete with its running gateways as dark, and `--retire` took those.

## Cause
A lost segment came again only after the 12 s of that queue. A stalled answer was allowed 5 s more than any silence.

## Fix
It is also allowed the time that the bytes which it has brought take on the slowest link.

## Cost
An agent whose link dies inside a long answer holds that request until its timeout. The tester's script for that fails again, in 2 requests of 4. Concurrent stalled answers add up their allowances too. [That is open](n-frozen-remote-agent-holds-denials.md).

## Tried in vain
A fixed allowance, which gave either this bug or a wait after every short answer.

## Test
`TestAnAgentWhoseLongAnswerStallsIsNotRuledOut`.
