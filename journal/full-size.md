# Release 0.6.0 at full size, on real sockets

## The questions

These were written before any machine was borrowed. On one machine of 32 cores, 52,000 gateways now [all join](cold-start.md), but each waits half a second for its turn, with no load at all.
So that machine cannot tell what the fleet does from what a lack of CPU does.

1. Does a cold start of 60,000 come to rest within 90 s on 320 cores? Release 0.5.0 did not within 150 s.
2. Do `storm` and `rejoin` then keep every promise under field load? On 0.5.0, 13% of `rejoin`'s requests gave up.

The rig is the one on which 0.5.0 failed: 40 machines of 8 cores, with 500 gateways to a process.
