# Certificates make slow links and small budgets refuse more

Status: open.

## Found by
Playing the scoreboard's storms and searches with certificates, in the simulator.

## How it showed

In five runs of `mixed-storm` at 300 gateways, 4, 4, 4, 9 and 5 requests gave up, against 1, 2, 0, 1 and 0 with a key. A promise broke once in three of them, and never with a key.
Those had a trial rule that sheds late relays. One without it had 23, mostly for one feeder that had just lost power.

| Search from seed 100000 | Key | Certificates |
|---|---|---|
| `walls`, 800 runs: denials; broken repairs | 3; 3 | 4; 3 |
| `lifelines`, 100 runs | 0 | 0 |
| `bridges`, 60 runs: refusals only | 3 | 5 |

The scripts of `walls` that failed on one side were played again with other luck. None shows clearly more denials with certificates, but 100324 and 100294 have never denied with a key.

| Script | Key | Certificates |
|---|---|---|
| 100251, 100255, 100324: denials in 24 runs each | 10, 7, 0 | 4, 8, 1 |
| 100294: denials in 16 | 0 | 0 |
| 100051: denials; broken repairs in 24 | 0; 1 | 0; **12** |

100051 once denied a running gateway on an earlier build. That has not come back, and no denial has been traced.

## Cause

A first answer and a new edge each carry about 200 bytes more, and a collector's list waits a round trip for its proofs.

In 100051 the bridge may send 8 datagrams a second, and its lane of chores holds 128. It was still relaying handshakes 90 s after the heal, and each that arrives teaches its receiver the way through the bridge again.

A seed with certificates gave another run each time, since a Handout's size varied with HPKE's random bytes. That is fixed.

## Tried

[A patch](n-certificates-weigh-on-slow-links.patch) has relays drop repair that would wait over 3 s. Broken repairs in `walls` fell from 3 of 800 to none, but denials rose from 4 to 5, and on three hard scripts from 13 to 19 of 72. That may be noise. It is not merged until that is known.

## Not tried

Proofs with the list that a neighbor makes for a slow origin.

## Test

`TestABridgeBearsTheProofsThatCrossIt` in lab/chaos. To search, `fernlab chaos --certificates --vary walls`.
