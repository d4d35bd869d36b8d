# Certificates make slow links and small budgets refuse more

Status: fixed. [A busy bridge](n-busy-bridge-refuses-ranges.md) refuses with a key too, and still more often with certificates.

## Found by
Playing the scoreboard's storms and searches with certificates, in the simulator.

## How it showed

About four times as many requests gave up in `mixed-storm` as with a key. Behind a bridge with a tiny budget, repair missed its bound. Two scripts of `walls`, 100294 and 100324, each denied a running gateway once, and never had with a key.

## Cause

The guard was made to count all that it held, asked for and sent. The first guess, that proofs often overflow into a second datagram, was wrong: 40 of 104,000 did.

1. A slow origin asked for a list's 35 proofs at once. They came as 7 kB in one burst, into a queue of 1.7 kB, and 40% had to be asked for again.
2. A gateway forgot a signature after half a minute, but knew for hours that it had seen one. So it took a list that it could not prove to its slow neighbor.
3. A bridge's lane held 128 datagrams, which with proofs took up to a minute. Each late handshake taught its receiver the way through the bridge again.
4. An echo that waited for its proof held up its whole datagram: any veto in it, and the sign that its sender runs. This was found by reading, and is the one way that was found in which a proof could cause a denial.

## Fix

1. On a slow link, proofs are asked for four at a time, at the link's pace. Now 5% are asked for again.
2. Signatures are kept as long as addresses are, up to 1,024.
3. With certificates, a relay drops repair that would wait over 6 s. An earlier try dropped it after 3 s, which a slow link may need.
4. Only the Sync waits, and it counts as a call at once.

A gateway behind a block also asks its relay for a new group key, where it had asked one that it could not reach.

## Measured

Requests that gave up in `mixed-storm` at 300, and broken promises. To save time, these runs had a hash of the same length in place of each signature.

| | Seed 1 | 2 | 3 |
|---|---|---|---|
| Key | 2; 1 | 3; 0 | 2; 0 |
| Certificates, before | 10; 3 | 7; 2 | 8; 3 |
| With 1, 3 and 4 | 6; 1 | 4; 0 | 4; 1 |
| With 2 as well | 5; 0 | 2; 0 | 2; 0 |
| Lost: a slow origin also sets `Early` in every query, to fetch proofs meanwhile | Not run | 22; 1 | 0; 0 |

| Runs that failed | Key | Certificates, before | After |
|---|---|---|---|
| 100051: broken repairs in 24 | 1 | 16 | 0 |
| 100255: denials in 24 | 7 | 7 | 8 |
| 100342: denials in 24 | 1 | 1 | 1 |
| 100294; 100324 | 0 of 100; 0 of 100 | 0 of 200; 0 of 124 | 0 of 24; 0 of 24 |
| `walls`, 400 from 100000: denials | 100191 | Not run | 100191, 100251 |

So the two denials that began this did not come back even before the fix, and were never traced. The others are [those of weak bridges](k36-bridge-denies-healthy-gateways.md), which a key has as often: 100251 denied in 10 of 24 runs with one.

## Test

`TestABridgeBearsTheProofsThatCrossIt` in lab/judge/chaos, and `TestTheNextKeyCrossesABridge` and `TestAnUnprovedEchoHoldsUpNothingElse` in lab/run/sim. To search, `fernlab chaos --certificates --vary walls`.
