# A snapshot that is resumed twice reuses nonces, and replays count again

Status: fixed. No nonce is reused since revision 2: see [nonces](../nonces.md).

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

Since revision 2 the cipher is AES-SIV, so copies that cannot tell that they are copies share no key stream either.

A datagram from before a neighbor's last Sync no longer puts off its verdict, nor vetoes its denial afterwards. One of another run may be of any age, and so may a repeat of the newest.
Those count for 60 s, as long as a neighbor that is only heard is kept. After that only an echo does, until the gateway is forgotten some 40 s later.

Another gateway's word of the dead one echoes no challenge either. The receiver keeps, for the last 128 to 256 runs that have brought such word, the counter that each had reached a minute before. It drops any word from below that. No honest datagram is so late, so this changes nothing where nobody replays.

## What is left
Each recorded run still counts once, for about two minutes. Somebody with recordings of over 128 runs, sent in turn, can go on for longer. The answer is `retry`, and never wrong. To end that, each such word would need a round trip.

That is no limit: a gateway could challenge each teller, and heed only those that answer. But a teller behind a one-way block cannot answer, so that would trade a refusal under attack for a wrong denial without one. It was not built.
A hail is sent just because nothing comes back, so one that the fleet has never heard looks like a recording. A repeat need not, but each member would have to know what all others have heard. By reading, revoking the sender's certificate ends its hails.

## Cost
32 KiB, a hash for each datagram and a reading of the clock for each turn. After a step of the clock, the gateway proves its neighbors again, which takes a round trip. A goodbye within that time may count as silence.
The rule for old datagrams changed no figure of the scoreboard at 1,000, seed 1, in 16 of its 18 rows. `storm-random` gave up 3,793 requests against 3,825, and `cases` missed 1 repair against 5. No row gained a denial.

## Tried in vain
Three fixes were built while fleets had to roll from 0.5.0. The first two ran on four real agents beside four of that release, once each:

| Attempt | Result |
|---|---|
| Sending AES-SIV, by `scripts/build-next.sh` | The four never joined, and 33 of 99 lookups were denials |
| [Steps of the counter, of 20 bits from the kernel](../patches/k26-random-steps.patch) | Brief headers no longer fit. One agent dropped 63 of 2,100 datagrams and the fleet warned `lossy_link`, against none of 1,179 without it. Copies would still share a nonce in about 500,000 datagrams, and one allows a forgery |
| [Dropping what a later datagram of the same run has overtaken](../patches/k26-waterlines.patch) | The marked test of replays passes. But recordings of runs that the receiver never heard, as from before its last restart, still held up a denial for the whole minute. By reading, it also mutes a snapshot that has been resumed |

The rest is on paper. A new boot number after every stall of a few seconds would have neighbors ignore a starved gateway just while they wait for it. A random jump of the counter must stay under 2²³ for brief headers, so the copies would overlap days later.
Random steps of the counter for each datagram can have about 7 bits, for the same reason, so two copies would still share one nonce in 64.
A longer nonce only for peers that state a newer revision leaves every datagram to a stranger, whose revision is not known.
Letting nothing but a fresh echo count would deny a gateway whose echoes all come late, as behind a deep queue, which is a wrong answer in place of a slow one.
A hypervisor's generation id could tell a copy that it is one, but only after the resumed process may have sealed a turn, and no virtual machine was there to test it on.

## Test
`TestANodeThatHasMissedTimeSealsWithNewNonces`, `TestCopiesThatAreRenewedShareNoNonceOrChallenge`, `TestARenewedGatewayKeepsItsPlace`, `TestADatagramCountsOnlyOnceFromOneSource`, `TestReplaysDoNotKeepADeadGatewayFromBeingDenied`.
`TestASnapshotThatIsResumedWithItsClocksSealsWithNewNonces`, `TestForgottenReplaysDoNotKeepADeadGatewayFromBeingDenied`, `TestReplaysOfRunsThatWereNeverHeardHoldUpADenialOnlyForAWhile`. `TestReplaysOfAnothersWordDoNotKeepADeadGatewayFromBeingDenied`.
