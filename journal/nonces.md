# Nonces that a resumed snapshot cannot reuse

**The problem.** The nonce is sender, boot number and counter, which all lie in memory. Two copies of one snapshot seal different messages under the same nonces until their clocks
show the gap. That gives away the XOR of the messages, and lets an eavesdropper forge datagrams under those nonces. [K26](bugs/k26-nonces-of-a-resumed-snapshot.md) has what was tried within the old format.

| Option | Bytes more | Seal and open 64 bytes | Verdict |
|---|---|---|---|
| XChaCha20-Poly1305 with a counted nonce, as now | 0 | 0.85 to 1.8 µs | Reuses nonces |
| The same, with a keyed hash of the datagram in the nonce | 8 to 16 | Not built | Our own construction, a tenth more idle traffic, and less room in each datagram |
| AES-GCM-SIV | 0 | Not built | Go has no exported one, and Tink's draws its own nonce, which adds 12 bytes |
| The hash in place of boot and counter, to strangers only | 0 | Not built | 0.5.0 could open it, but takes a wrong boot number for a restart or a twin. Syncs would still repeat |
| AES-SIV (RFC 5297) from Tink | 0 | 6.2 to 11 µs, 17 allocations | Chosen |

The times are three runs each of `BenchmarkCiphers` on a loaded machine. Tink expands the AES key again for each datagram, which a release that sends this should measure on Armv7, and in the simulator.

**Why this release only reads it.** 0.5.0 cannot open it, and most lookups go to strangers, whose revision is not known. Sending it to known neighbors alone would leave every other datagram
to collide, and a neighbor that was rolled back would warn of a wrong key. So the cipher follows from the revision in the first byte: 2 and up is AES-SIV.
The next release turns it on by raising `wire.Revision`. `scripts/build-next.sh` already does that, so `make rollout` tries both directions on real agents.

**What is left then.** Copies that send the very same datagram show that they did. Replays are another matter, and unchanged.
