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

The times are three runs each of `BenchmarkCiphers` on a loaded machine.

**How it was turned on.** The cipher follows from the revision in the first byte: 2 and up is AES-SIV. Releases 0.6.0 and 0.6.1 open that and send the other, since 0.5.0 could not open it. Release 0.7.0 states revision 2.

## What it costs

Tink's code expands the AES key and allocates for each datagram. That took 7 points more of a simulated fleet's CPU, so `wire/siv.go` writes the same mode out over the standard library's AES, with the keys expanded once.
A test holds it to Tink's bytes at every length, and to the RFC's example. [The code with Tink's](patches/siv-by-tink.patch) is kept. No other library that is kept up has the mode.

All figures are from a machine at a load of 60 to 110, with the builds taken in turn. Each cell has every run.

| Sealing's share of the CPU profile, `calm` | XChaCha20-Poly1305 | Tink's AES-SIV | Ours |
|---|---|---|---|
| 300 simulated gateways, amd64 | 7.8, 8.3, 10.7% | 15.5, 15.6, 16.0% | 4.3, 7.3, 7.5% |
| 100 on real sockets, 20 to a process, amd64 | 2.1, 2.4% | 3.7, 4.3% | 0.7, 1.8% |
| 100 simulated gateways, emulated Armv7 | 7.6, 8.3, 8.4% | 21.5, 21.6, 21.7% | 8.3, 9.7, 10.1% |
| The whole of that run | 9.4, 9.8, 10.0 s | 11.6, 11.9, 12.2 s | 9.7, 9.9, 10.0 s |

| µs to seal and open, best and worst | XChaCha20-Poly1305 | Tink's AES-SIV | Ours |
|---|---|---|---|
| amd64, 16 bytes | 1.0 to 1.3 | 2.8 to 3.4 | 0.5 to 0.7 |
| amd64, 64 bytes | 1.1 to 1.5 | 2.9 to 3.7 | 1.0 to 1.3 |
| amd64, 256 bytes | 1.3 to 2.1 | 4.2 to 4.9 | 3.0 to 4.1 |
| amd64, 1,162 bytes | 3.6 to 5.4 | 10 to 15 | 12 to 16 |
| Emulated Armv7, 16 bytes | 19 to 29 | 62 to 90 | 17 to 21 |
| Emulated Armv7, 64 bytes | 23 to 31 | 79 to 111 | 33 to 43 |
| Emulated Armv7, 256 bytes | 37 to 52 | 137 to 164 | 96 to 116 |
| Emulated Armv7, 1,162 bytes | 112 to 165 | 425 to 494 | 382 to 582 |

Armv7 ran under `qemu-arm-static`, which is an emulator: its ratios are a guess at a board's, and its times are not. Most datagrams are small, so a fleet pays about the same as before, though a full one costs three times as much.
On Armv7, Go's AES looks up tables, so its time depends on the key. Another program on the same gateway could try to use that.

**What is left.** Copies that send the very same datagram show that they did.
