# A busy client refused its denials beside a frozen agent behind nginx

Status: fixed.

## Found by
The model that fixed the client, by reading.

## How it showed
With two lookups a second, 49 of 60 were refused, and the rest were late.

## Cause
Each new connection's TLS handshake counted as the agent's sign of life, though nginx had made it.

## Fix
Only the first since the agent last answered counts. An agent that has been ruled out stays so until it gives a sign.

## Cost
None.

## Test
`TestAProxysHandshakesDoNotKeepAFrozenAgentAlive`.
