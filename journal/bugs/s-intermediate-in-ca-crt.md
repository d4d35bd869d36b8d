# Adding an intermediate CA to `ca.crt` shut the gateway out

Status: fixed.

## Found by
A model that tried other systems' faults on real agents.

## How it showed
After a reload that succeeded, gateways with the old file could not check it.

## Cause
It left out of its chain whatever its own `ca.crt` made needless.

## Fix
It leaves out only a root, or what passes the limit on a chain.

## Cost
A fleet that has an intermediate in both `gateway.crt` and `ca.crt` now sends it. Taking it out of `gateway.crt` saves that.

## Tried in vain
Nothing.

## Test
`TestAGatewayThatTrustsItsIntermediateStillShowsIt`.
