# The wire's security

## Problem

Every datagram must be authenticated and encrypted under one fleet key, and be usable alone. Random 96-bit nonces under one key would wear out within hours at this fleet's rate.

## Options

| Option | Cost |
|---|---|
| AES-GCM under a key derived for each sender and boot, as first designed | Answers come from strangers, so a cache of keys would mostly miss, and each miss derives a key and allocates its schedule. Many ARM gateways have no AES instructions |
| XChaCha20-Poly1305, with sender, boot and counter as the nonce | The cipher itself derives a subkey from sender and boot. No cache, and no state for strangers. It needs `golang.org/x/crypto` |
| A handshake for each pair | A round trip before every answer |

We chose the second on that reasoning, and did not build the others. Sealing and opening together are about 9% of the CPU in a simulated storm.

## The header

An idle gateway's traffic is mostly header, and a metered link pays for it.

| Choice | Bytes | Why, or why not |
|---|---|---|
| Boot of 48 bits, and a counter that starts at random | 2 fewer | A nonce repeats only if two runs of one id match in 48 bits and also count through the same stretch of 2³¹. With 440 starts and 10⁹ datagrams a year at each of 60,000 gateways, that is about 4 in 10⁸ a year. 40 bits would make it 1 in 10⁵ |
| A 16-bit checksum in place of a byte of the network's name | 1 more | A failed tag cannot tell damage from a wrong key. A key id cannot either, once the damage hits it |
| The revision in the version byte | 0 | Peers learn it with no handshake and no state. It allows 31 releases that add something |
| A brief header for routine probes | 18 fewer | The nonce is the same, only not sent. A receiver that has restarted costs its neighbor one try |
| A shorter tag | 4 to 8 fewer | Not taken. The library has no truncated Poly1305, and we would have had to compose the cipher ourselves |

## Small MTUs

Probing each path would be state for every stranger that gets an answer. The budget allows only 312 bytes a datagram on average, so we tried filling none past 548.
At 2,000 gateways (seed 1) `storm` was repaired in 4.1 s either way, and `rejoin-at-once` in 2.3 s against 2.2 s. A view of unrelated IPv6 addresses now takes about three round trips.

## Replays

There is no replay window for strangers, as that would be state. Instead nothing that matters follows from a datagram alone:

- Only an echo of a fresh nonce proves an address or keeps a neighbor alive.
- A neighbor's Sync counts only with its current boot number and a higher counter, and its goodbye only with its current boot number.
- A pointer is let go only for a nonce issued for that hand-off.
- An answer carries its request's 64-bit nonce, and its address inside the encryption. Sending it again from elsewhere changes nothing.

A replay can still waste budget, or [delay some denials](bugs/k26-nonces-of-a-resumed-snapshot.md).

The sender's id is in the clear, so that a later version can choose a per-gateway key by it.
