# A snapshot that is resumed twice reuses nonces, and replays count again

Status: open. Replays are narrowed. No nonce is reused since revision 2: see [nonces](../nonces.md).

## Found by
A model that read the manual's own list of what security leaves out.

## How it showed
By reading, and then in tests. No virtual machine was resumed. In a test of eight gateways, a replayed minute of a dead one's datagrams kept it from being denied 30 s later.

## Cause
The nonce is sender, boot number and counter. All three lie in memory, as does the generator of challenges, and the boot number was drawn only at the start.
Only a Sync's view was checked for being new. Every other effect of a datagram, such as the sign of life that vetoes a denial, came again with each copy.

## Fix
Before a turn seals anything, the node looks for missing time: a stall of 20 s, or a step of 2 s between the time of day and the steady clock. It then takes new entropy from the kernel, and with it a new boot number, counter and challenges. To a neighbor of either build that is a quick restart.

The node keeps 8,192 fingerprints of datagrams that have opened, and drops a repeat from the same source as `stale`.

## What is left
- A snapshot whose clocks resume where they stood repeats nonces until its time of day is set. So do two copies that both resume within 20 s, and the rest of a turn that was under way. Copies also need a kernel that reseeds, as Linux 5.18 does if the hypervisor gives a generation id.
- A replay counts again after some 8,192 other datagrams, from another source, or at another receiver.

A copy that cannot tell that it is one is safe only if each nonce is drawn afresh, or derived from the messages. That needs some 64 free bits. 0d917d4 builds the nonce from the 18 header bytes alone: the sender must be the id, a Sync with another boot number is ignored until an echo proves it, and the 32-bit counter must ascend. So no such bits exist before wire 5.
Nor does a datagram name its receiver or its time, and a stranger's first must be answered, so a receiver cannot tell an old one without having seen it.

## Cost
32 KiB, a hash for each datagram and a reading of the clock for each turn. After a step of the clock, the gateway proves its neighbors again, which takes a round trip. A goodbye within that time may count as silence.

## Tried in vain
Three fixes were built. The first two ran on four real agents beside four of 0.5.0, once each:

| Attempt | Result |
|---|---|
| Sending AES-SIV, by `scripts/build-next.sh` | The four never joined, and 33 of 99 lookups were denials |
| [Steps of the counter, of 20 bits from the kernel](k26-random-steps.patch) | Brief headers no longer fit. One agent dropped 63 of 2,100 datagrams and the fleet warned `lossy_link`, against none of 1,179 without it. Copies would still share a nonce in about 500,000 datagrams, and one allows a forgery |
| [Dropping what a later datagram of the same run has overtaken](k26-waterlines.patch) | The marked test of replays passes. But recordings of runs that the receiver never heard, as from before its last restart, still held up a denial for the whole minute. By reading, it also mutes a snapshot that has been resumed |

The rest is on paper. A new boot number after every stall of a few seconds would have neighbors ignore a starved gateway just while they wait for it. A random jump of the counter must stay under 2²³ for brief headers, so the copies would overlap days later.
Random steps of the counter for each datagram can have about 7 bits, for the same reason, so two copies would still share one nonce in 64.
A longer nonce only for peers that state a newer revision leaves every datagram to a stranger, whose revision is not known.
AES-SIV is still not sent, since fleets must go on rolling from 0.5.0, which cannot open it. Fleets with certificates have no such gateway, but 0.6.0 opens it only under a higher revision.
A hypervisor's generation id could tell a copy that it is one, but only after the resumed process may have sealed a turn, and no virtual machine was there to test it on.

## Test
`TestANodeThatHasMissedTimeSealsWithNewNonces`, `TestCopiesThatAreRenewedShareNoNonceOrChallenge`, `TestARenewedGatewayKeepsItsPlace`, `TestADatagramCountsOnlyOnceFromOneSource`, `TestReplaysDoNotKeepADeadGatewayFromBeingDenied`.
Expected to fail: `TestForgottenReplaysDoNotKeepADeadGatewayFromBeingDenied`.
