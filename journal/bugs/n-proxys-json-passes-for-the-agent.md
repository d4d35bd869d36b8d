# A dead agent behind a proxy whose 503 is JSON stopped all denials

Status: fixed.

## Found by
A model testing the clients. It was in no release.

## How it showed
`lookup` of an absent id, and `range` of a healthy feeder, exited 3 after their whole timeout, in 3 runs of 3.

## Cause
Any 503 with a JSON content type counted as the agent's sign of life.

## Fix
Only a body that begins as an agent's refusal does.

## Cost
None.

## Test
`TestAnAgentThatIsOffIsRuledOutBehindAProxyOrASlowLink`.
