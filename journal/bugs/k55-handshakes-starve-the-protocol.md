# A burst of TLS handshakes starved the protocol

Status: fixed.

## Found by
A model testing crashes, hangs, leaks and guards.

## How it showed
256 client hellos at once, with no token, to an agent whose handshake takes over 40 ms. Others waited 4.6 to 10 s for the gateway, and denied it.

## Cause
The protocol got its turn only at every 16th read. Once all 256 had read their hello they shared the one thread in slices of 10 ms, with no read among them.

## Fix
Handshakes compute one at a time, at all addresses together. One gives its turn up whenever it waits for its client, and the time that it waits for a turn is not counted against it. With RSA-8192 (117 ms each), the longest lookup of the agent by others was under 0.1 s.

## Cost
An agent with a larger budget, and so several threads, also makes one handshake at a time.

## Tried in vain
Nothing.

## Test
`TestHandshakesComputeOneAtATime`.
