# Certificates make slow links and small budgets refuse more

Status: open.

## Found by
Playing the scoreboard's storms and searches with certificates, in the simulator.

## How it showed
In `mixed-storm` at 300 gateways, seeds 1 to 3, 20, 2 and 8 requests gave up, against 0, 1 and 1 with a key. P9 was broken 2, 0 and 1 times, against none.

In 60 runs of `walls` from seed 100000, a key has two denials and no broken repair. With certificates, one build had three broken repairs besides, and a later one had one broken repair and a third denial.
The two that were looked at, 100024 and 100051, have a bridge that may send 8 datagrams a second.

## Cause
A first answer and a new edge each carry about 200 bytes more, and a collector's list waits a round trip for its proofs. In seed 100024 the bridge was still sending old Sought messages 90 s after the heal. They seem to begin new handshakes through it, which refill its queue. The denial was not traced.

## Not tried
Proofs with the list that a neighbor makes for a slow origin. An age limit for the lane of chores.

## Test
None is marked. `fernlab generate mixed-storm --gateways 300 --seed 1`, and then `fernlab run --sim --certificates`. `fernlab chaos` takes that flag too.
