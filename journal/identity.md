# An identity for each gateway

## The problem

Every gateway held the fleet's key. A stock agent with that key took a dark gateway's id in 0.6 s, cleared its outage, and kept the real one out. The remedy was three key files for 60,000 devices.

## Aims

1. One gateway's credentials speak for one id. A member cannot get another id found or listed at an address that this never had, become a neighbor under it, or forge its `up` or its goodbye.
2. One command withdraws them, with no server and nothing to copy: in force within 10 s, and the old key useless within 60 s.
3. A gateway that was off or cut off needs only its certificate. No clock matters.
4. A fleet with only a key behaves as before, and can move while it runs.

A member that lies about what it has heard is out of scope. [The manual](../docs/security.md#what-a-member-can-do) lists what one can still do.

## A guard at the port

Words travel through keepers, collectors, bundles and relays, and goodbyes through neighbors and watchers. To give each of those messages a signature would have touched every layer.
Instead `proof.Guard` reads each datagram as it leaves, and appends proofs as messages of their own. On the way in, `Guard.Admit` lists all that needs one. It holds a message back until the proof has come, and asks for it after 25 ms.
The other layers see only a late or lost datagram, which they must bear anyway. All the guard's state is a cache, so junk in it costs a round trip.

| What | Proof | A replay gives |
|---|---|---|
| Found, listed, or named as a twin | A signature over id and address, which anybody may pass on | An address that this gateway has had |
| An echo from a stranger or a new run; an answer that a watcher would take for `up` | A signature over id, address, boot and a token | Nothing |
| A goodbye, at first or second hand | A signature over id and boot | Nothing: that run has ended |

A Sync's nonce has 27 bits, and a cookie can be computed by anybody. So the token is a 96-bit HMAC of the nonce, under a secret that lasts under a minute. It goes out with the question, and adds no round trip.
A member that relays a challenge gets a signature over the victim's own address. That is why a gateway signs only for one that its machine has or its operator has named, and never on its peers' word.

| Option | Verdict |
|---|---|
| A MAC under pairwise keys, for fresh proof in each lookup | A pairwise key takes 88 µs at each end, against 120 µs at the origin for a signature, and both need the certificate's 150 µs. But one word serves a whole crowd at a keeper or collector, and a MAC serves one origin. Not built |
| The boot number in the record | Reports have none to compare it with, and each restart would empty every cache. Left out |
| The boot number as a hash, whose preimage is the goodbye | It needs no signature, but 48 bits are hours on a graphics card |
| Proofs with a collector's list | Its crowd would get the same 7 kB again and again. The origin asks each member once instead, and a slow one asks the collector |

A certificate of the fleet's own authority is plain X.509, and travels as the 108 bytes that differ between two. The receiver fills them into the signed part's DER, and the standard library checks the signature over that.

## The group key

The first plan had `revoke` sign a key. Two revocations across a cut then leave two keys, each known to a stolen gateway, and the authority is offline. A key derived from both is known to a thief who has both.

So members make the keys. Each is made after one set of revocations, and **is taken and handed on only by gateways that hold exactly that set**. Whoever has it thus knows all who must not get it, the giver included.
When the set grows, no key fits. The gateway with the lowest bits then makes one after 1 s, and each other waits 2 s more for each neighbor with lower bits. A merge after a cut is just another growth.
Of two keys that fit, one under which a fleet has talked beats a newcomer's, and then the lower hash wins. A first start is the same case, so credentials hold no shared secret.

The exchange is one signed Hello with an HPKE key for this run, and one signed Handout that covers that key. It runs under a public key, and so does the fetching of revocations between two that differ. What strangers can have checked or sent is held to half the budget.

A new key is accepted at once, and seals after 12 s. The old one goes 25 s later. If another revocation overtakes a key just as it begins to seal, some have switched and some have not, so whoever hears it in use switches too.

Junk may take a revocation out of memory. The disk gives it back, as do the neighbors. Meanwhile the gateway holds fewer than its key was made after, and hands nothing on.

A wrong guess: a revoked neighbor was at first only shunned, and left to its verdict. That took 3.6 s in a calm fleet and over 10 s after a heal. It is now dropped at once.

## Moving

With a key file beside its credentials, a gateway gives proofs and requires none, until it holds any revocation. So the switch spreads like one, and the move takes one rollout where a flag would take two.

## Measured

With only a key, the simulated records of `storm` and `mixed-storm` at 300 are byte for byte those of the build before.

Simulated among 1,000 on field links under field load, in one seed. No request about another gateway failed.

| | Known everywhere, and nobody's neighbor | The old keys are useless |
|---|---|---|
| One revocation | 1.2 s | 39.3 s |
| One on each side of a cut, from when the first has crossed | 1.1 s | 39.5 s |

Bytes with headers, sent by the whole fleet, simulated among 500:

| | Key | Certificates |
|---|---|---|
| Idle, for each gateway a second | 89 | 93 |
| A first lookup of a gateway | 1,039 | 1,213 |
| A feeder of 35; the same again | 10,669; 11,430 | 22,218; 11,615 |
| A new id's join | 120,000 | 152,000 |

Simulated at 300, key and then certificates. None had a false denial.

| | Storm p99, s | Gave up | MB |
|---|---|---|---|
| `storm` | 3.60, 3.39 | 0, 0 | 19, 27 |
| `partition` | 4.00, 4.17 | 0, 0 | 25, 36 |
| `black-start` | 2.51, 2.44 | 0, 0 | 53, 75 |
| `fades` | 6.9, 5.6 | 6, 1 | 93, 118 |
| `sites` | 9.9, 8.4 | 12, 12 | 133, 158 |
| `storm-weather` | 10, 10 | 71, 63 | 139, 172 |
| `mixed-storm`, seeds 1 to 3 | 6.6 to 7.7, 6.7 to 9.4 | 2, 30 in all | 87, 114 |

The first three rows are from before a peer could say which proofs and certificates it has. That took 6 to 8% off the bytes of `mixed-storm`, and did not help its give-ups (18 in all before).
Its first form had a keeper say so for any proved neighbor. It then had no proof to pass on, and live p99 rose from 4.5 to 6.8 s.

[The give-ups on slow links](bugs/n-certificates-weigh-on-slow-links.md) have since been mended.

Real agents, 60 on two cores of a machine that was otherwise overloaded, in turn. The CPU time includes the lab and the fleet's first start, in which all agree on a key.

| | Key | Certificates |
|---|---|---|
| `storm`: storm p99, s | 2.59, 2.63, 2.61 | 2.83, 2.60, 4.33 |
| `storm`: CPU, s | 15.6, 16.0, 16.3 | 21.0, 21.6, 20.6 |
| A warm center's CPU for an answer by HTTP; in a batch; by DNS, µs | 166; 61; 79 | 146 and 158; 68 and 62; 82 and 81 |

So the aims of 5% for storm p99 and 25% for CPU were **missed** there. The slow run was not traced.

### On real sockets among 1,000

`go test ./cmd/fernmoor -v -run RevocationsAreTimed -revoke-among 1000`, once, on two cores. The gateways share one process, with real data folders, imitated field links and field load. None of 52,343 requests about others failed.

| | In force everywhere | The old keys are useless |
|---|---|---|
| One revocation | 2.7 s | 43 s |
| At gateways that return with an old and an empty folder, from their start | 4.6 s | 4.7 s |
| One on each side of a cut of 75 s, from the heal | 2.6 s | 44 s |

Until the keys had changed after the heal, gateways asked only about their own side. The sides cannot read each other for the first 12 s or so.

### CPU

In that run, checking signatures took 19% of all CPU, signing 2%, putting certificates together and parsing them 4%, and decoding each datagram twice more about 2%.

| Change | Its own gain |
|---|---|
| A short certificate is filled into a form, and not parsed | It now costs one signature's check, 90 µs. It was 1.4 times that |
| The guard decodes only the kinds that concern it, and signs its address anew only once an audit | Not timed. That was up to 5,600 of 38,000 signatures in `mixed-storm` |
| Lost: leaving a neighbor's further proofs unchecked | 16,135 checks became 16,156 |
| Not built: one cache of certificates for a whole process | It would help the benchmark's embedded fleets, and no gateway on a pole |

`fernlab bench --gateways 150 --seed 691152` was run once each on two cores, after only the first change. Storm p99 was 2.65 s with a key and 2.56 s with certificates. CPU was 168 and 210 s, which is **25.6% more, and a miss**.
Its lookups are nearly all an origin's first of that gateway, so those for a CPU-second fell from 4,680 to 2,235.

Counted by cause, in `storm` among 300 on real sockets, with the fleet's first start:

| Cause | Checks | Signatures | Key agreements |
|---|---|---|---|
| Certificates, once for each pair | 24,400 | | |
| Addresses, for an origin's first word of a gateway | 14,100 | 375 | |
| Answers of new neighbors | 10,700 | 12,700 | |
| Agreeing on the first key | 12,600 | 13,000 | 5,700 sealed, and 1,300 opened |

Only the last row had much that proves nothing new.

| Change | Its own gain |
|---|---|
| A step that would change nothing is not checked | Simulated at 300, 9,250 such checks became 6,270 |
| Two greetings at once in place of eight | At 700 on real sockets, 16,600 sealed keys became 8,500, and 22,800 checks 14,600. In the simulator, more answers made up for that |
| Lost: one greeting at once | 7,000 sealed keys, but more answers were signed, and the start was slower |
| Not adopted: curve25519-voi | A check takes 33 to 37 µs against 61 to 95. Its last version is of 2023, and the aim is the standard library |

`fernlab bench --mixed=false --gateways 200` on three cores took 24% more CPU with certificates before these changes, in one pair. After them, on an overloaded machine, it took 95, 83, 110 s against 62, 81, 101 with a key.
Storm p99 was 2.42, 2.18, 3.20 s against 2.50, 2.88, 2.88. So no gain showed in the whole, and **the limit of 25% is still missed**.

### A center

On a quiet machine, `fernlab cost --center --gateways 600` gave 20,000 and 25,000 uneven lookups a second with a key, and **12,700 and 12,500** with certificates, with the center partly idle.
No proof was the cause. 60% of the members were shielded before any load, so their lookups went through keepers. Their first start, with all its signatures in one process, had left them round trips of up to a second.
By reading, neighbors then mark them as narrow until the next sweep, and the lab measures 3 s after the join.

| On two busy cores, a second | Uneven | Pipelined | Batch |
|---|---|---|---|
| Key | 5,400 | 13,200 | 22,500 |
| Certificates, three runs | 3,300 to 5,700 | 630 to 830 | 2,400 to 4,600 |
| Certificates, 170 s after the join | 8,100 | 8,000 | 15,100 |

[A center now goes by the gateway's own word](busy-agent.md#marks-that-a-busy-moment-leaves).

## Left open

- No relay passes the exchange of keys on. A gateway behind a block asks its relay itself.
- A gateway that has checked 60,000 others keeps an estimated 10 MB for that, which was not measured.
- [Retirements are unsigned](bugs/n-retirements-need-no-proof.md), so a member can retire a dark gateway or undo that.
- A model that did not write it has tried it on real agents. Another has [reviewed the design](identity-review.md).
