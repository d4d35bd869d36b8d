# `outage --history` never crossed a link that keeps breaking

Status: fixed.

## Found by
A model testing the clients, by reading.

## How it showed
The command exited 4 at the first break, and the next run began at the first event again.

## Cause
It asked once.

## Fix
It goes on from its last cursor, as long as each connection gets further.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestTheHistoryCrossesALinkThatKeepsBreaking`.
