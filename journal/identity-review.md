# A review of identity

A model that wrote none of it read [the design](identity.md), the manual, the packages `credential`, `proof` and `keyring`, their wiring, and the API's named tokens.
It confirmed each finding on simulated fleets or fixtures. This was one short reading, and is no substitute for a cryptographer's audit.

## Findings

| Finding | Weight | Now |
|---|---|---|
| [A revoked gateway could choose the next group key](bugs/n-revoked-gateway-plants-a-key.md), through any one newcomer | It undid a revocation's change of key | Fixed |
| [A gateway's certificate with `CA:TRUE` could certify any id](bugs/n-gateway-certifies-others.md) | One slip of a utility's CA broke the first aim | Fixed |
| [Retirements need no proof](bugs/n-retirements-need-no-proof.md) | A member can take a dark gateway off the outage list, or put one back for good | Open. A repeated address no longer undoes one, and nothing is for good |
| [A member could retire a running gateway for good](bugs/n-last-version-retires-for-good.md) | It outlived the revocation | Fixed with certificates |
| [A member can feign a key file](bugs/n-member-feigns-a-key-file.md) | Its revocation then takes a second command | Fixed, after the review |
| [A narrowed token kept its wider streams](bugs/n-narrowed-token-keeps-its-streams.md) | Small | Fixed |

The reviewer read the fixes too, and found no other way to plant a key.

## The aims

| Question | Answer |
|---|---|
| Can a member get another id found or listed at an address of its choosing? | No. Lookups, pages and streams give only the address of a word that the guard has passed. Hearsay during a range did not move one. Any address that the victim has ever signed for can be repeated, so one who later gets that address can be found there |
| Can it forge an `up` or a goodbye? | No. But an answer that changes nothing needs no proof, so one that saw a watcher's traffic hid a death for all of a trial of five minutes. It can also begin an outage by a denial. The manual says both |
| Does an undone retirement need fresh proof? | **No. This aim is missed** |
| Can a revoked gateway get the next key? | Not since the fix. A giver must hold exactly the revocations that the key was made after, and checks the asker against them |
| Is a cipher invented? | No. X.509, Ed25519, ECDSA, HPKE and HMAC are the standard library's. The short certificate is rebuilt and checked as DER |
| Is a handshake invented? | In a small way. Hello and Handout are our own use of HPKE's base mode with signatures, and so are the rules for choosing a key. A Handout's signature covers the asker's public key for this run, so it cannot be moved to another. Both findings about keys were in those rules, where more are likeliest |
| Can a signature be used in another context? | None was found. Each covers a purpose and the network, its fields have fixed lengths or frames, and none can be read as DER. A gateway signs an answer for any member, but only over its own address and run. It signs a goodbye only as it stops |
| Are the new paths held to roles and prefixes? | Yes. A path is closed to a caller with a prefix until it is listed. Events and streams check every range, and revocations refuse such a caller and a reader. On a plain loopback anybody may pass on a revocation, since the authority has signed it. DNS knows no tokens |
| Does the manual claim what is not enforced? | It said that a revoked gateway gets no later key, and that a certificate speaks for one id. Both hold since the fixes. "Delay a `down`" understated what a member can do, and is mended |

## Not confirmed

- Anybody can use up the allowance for datagrams under the public key. 500 a second did not keep a simulated gateway from being found after a change of key. More was not tried.
- On demand, a gateway signs for any address of its machine. Where sites share a subnet, a member at another site may hold the same one.
- Every CA below a trusted root may issue, whatever its dates or key usages. So a utility should trust only a CA that serves the fleet.

## A second reading

Another model read what changed afterwards: the short certificate's form, the guard's partial decoding, holding one message in place of a datagram, the word of a key file, the ceiling on versions, the timeline, and enrolling again.
It found no way in those to speak for another id, to get a later key, or to undo a revocation.

| Change | Verdict |
|---|---|
| The form | Sound. The authority's signature covers the whole rebuilt text, with this id and network, and each blank has a fixed length |
| Decoding only some kinds | Sound. `Admit` still sees every message, so a proof that is skipped can only delay one |
| Holding one message | Sound. Each later message is judged by itself, and a Standing counts only after an admitted Sync |
| The word of a key file | A Handout's signature covers it and the asker's run, so it cannot be replayed. But an agent with no key file asks only its neighbors. If none of those has one, it lets `revoke` pass while others still do |
| The ceiling | Sound. It rises only once every accepted key was made after the revocation |
| The timeline | Any member can move it, which gives no more than writing an entry does |
| Enrolling again | It takes a folder with a revoked certificate for done, and now says how to replace one |

| Finding | Now |
|---|---|
| A purge left the group key and the revocations in a linked data folder | Fixed |
| [A busy radio missed the next key](bugs/n-busy-radio-misses-the-key.md), and [could stay out](bugs/n-return-after-a-missed-key.md). Both readings missed these, and a trial on real agents found them | Fixed by this reader, so nobody else has read those fixes |
| [An undone retirement needs no proof](bugs/n-retirements-need-no-proof.md) | **Still missed.** No simple mend was found while any agent may run `outage --unretire` |
