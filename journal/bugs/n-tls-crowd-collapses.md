# With handshakes taking turns, a crowd of TLS clients was hardly served

Status: fixed.

## Found by
A model that was given the fix to try and break.

## How it showed
Of 600 clients at once, with RSA-4096, 6 were served in 45 s. The release before served all in 17 s. It came from the first fix for K55.

## Cause
A handshake that waited for its turn counted as idle, and was evicted after a second. It kept its place, and computed for nobody. Each read queued again.

## Fix
A handshake takes one turn, when its hello is whole. It is not idle meanwhile, and computes nothing for a client that has hung up.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAHandshakeThatWaitsForItsTurnIsNotEvicted`.
