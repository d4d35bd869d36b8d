# A relayed datagram with no messages crashed a way across a tie

Status: fixed.

## Found by
A model whose test of ties took messages out of datagrams, in the simulator.

## How it showed
The district's end of a pair panicked. Only a holder of the fleet's key can send such a datagram, and no unchanged gateway was seen to.

## Cause
A way reads the first message of what it relays, to [carry watches](n-watch-across-a-tie-never-syncs.md). The decoder took for granted that there is one.

## Fix
The decoder calls an empty payload malformed, for every caller.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAnEmptyPayloadHasNoFirstMessage`.
