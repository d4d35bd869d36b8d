# Certificates for leaves

A member gets the group key and the revocations from its neighbors. [A leaf](leaves.md) has none, and pays for each byte, so at first it could only have a fleet key.
Whoever stole one leaf could then speak for every id. The code is in `protocol/leafkey`, and [the manual](../docs/certificates.md#leaves) says how it is used.

## The choice

| Way | Why not |
|---|---|
| Hosts hand the group key on | Each revocation has 80,000 leaves fetch a key, at about 700 bytes and a key agreement each. A leaf could still speak for any id. Holding a key means holding its revocations, at 80 bytes each |
| A key for each pair of runs, with a fresh handshake | A leaf that can only send, or must move to another host on a 3 s round trip, needs an answer before it can have a lease. So the handshake would have to count as a keep-alive, which is a second way to get one |
| A ticket that the host can open after a restart | It saves one badge for each restart of a host, and adds 30 bytes to each full header |
| **A badge: a signed X25519 key, fixed for a host and new for each run of a leaf** | Chosen. Recorded traffic of leaves can be read if that host's private key leaks later |

Only the last was built. A host's X25519 key follows from a signature that it never sends, so it stores nothing and signs nothing for leaves.
After its restart, it answers a datagram that it cannot open with a prompt. The leaf shows its badge again, and its next try follows at once.

These datagrams name another network than the members' do. So the keyring never sees them, and a host does not greet a leaf as it would a member with an old key.

## What keeps a thief out

- A host opens a datagram only with the key of the very run that its header names. Once a fleet has left its key file, it takes no keep-alive under the group key.
- It accepts no badge before it has joined, and so has the revocations. It expels a run within a second or two of its revocation, and shows it the signed entries, after which the leaf sends nothing.
- An origin takes a word on leaves only from the listed address of a host that has signed for it. Before, any member could declare a host and answer for any id, also in a fleet that had none.
- It takes a leaf's address only with that leaf's signature, which the host keeps and passes on when asked. That costs an origin one round trip, once for each host and each leaf that has an address.

## Measured

| What | Result |
|---|---|
| A change of the group key, among 10,000 simulated leaves | 624.1 bytes a leaf in those 100 s, and 624.0 before |
| A host's restart | 920 bytes more for each leaf. With both hosts restarted, all 10,000 had their leases after 27 s |
| A badge's check (`BenchmarkCheckingABadge`, EPYC) | 0.2 ms, or 4 s for 20,000 leaves. A host's default budget allows about 2,000 a second |
| Idle data | [As with a key](leaves-ticks.md) |
| `fernlab chaos --shapes leaves --certificates`, 300 runs from seed 84000 | No finding |

Twice, 6 members, 2 hosts and 12 leaves ran as real agents behind nftables NAT with random ports and timeouts of 30 s, under lookups.
A revoked leaf was denied 1.3 and 1.7 s after `revoke` began, and stayed out through its restart and that of hosts with empty disks. Its spare was found within 1.3 s of its start.
All leaves were found at once after the key's change, and within 25 s of `conntrack -F` or of both hosts' restart. None was denied unmarked.

## What went wrong

| Found | Mended by |
|---|---|
| 6 of the first 100 searched runs gave a leaf on an APN with no address. Slow tries leave the signature out, and I had the host drop an address that lacked one | Such a leaf is not found until it has signed |
| 2,500 leaves that restarted at one instant kept trying in step, and a host took 26 of each burst. After a minute, half had no lease | Two gaps are drawn at random, and a host takes half a second's badges at once. All had both leases after 12 s |
| A leaf whose badge is refused answered each prompt, at 600 MB a month | After 12 in vain it shows one each two minutes |
| On real agents, `revoke --fleet-key` took every leaf for one with no certificate, since it counts a warning that leaves did not raise | A host adds that to what it says of a certified leaf |
| A revoked leaf was down as `left`, and a revoked member is `silent` | Its lease ends with no goodbye |
| Junk in a leaf's boot number left its badge for another run | The badge follows the boot number |

A leaf fetches the badges of all its hosts ahead, so that a move needs no round trip first. By arithmetic that matters once in 1,000 moves on the worst links. The test of such moves passes without it.

## What is left

1. A leaf did not learn that a host is revoked. [That is fixed](bugs/s-leaf-trusts-a-revoked-host.md), and so is the fourth of these.
2. **A leaf's certificate is a member's too.** Its thief can run it as a member, and get the group key until it is revoked. A mark in the certificate would help only once no member runs 0.6.1.
3. **Entries of hosts and leaves are not signed.** A false host that a thief has declared keeps its site unsure until it is retired.
4. A host does not ask whether a certificate may be among over 90,000 revocations that were left to lapse, as a member does.
5. A leaf that can only send, and has never had a host's badge, gets no lease. With a key it does.
6. A host keeps each leaf's chain, which is up to 6,400 bytes under a utility's own CA.
