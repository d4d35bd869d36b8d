package keyring

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// insistAfter is how long further revocations may make the change of key start over.
	// With two changes of key and the lingering of the old one, any revocation then takes under a minute.
	insistAfter = 8 * time.Second
	// maxHad is more sets than a gateway passes through while one key spreads.
	maxHad = 64
	// bulk is more revocations at once than spread in the time of a key. The change of key starts over after those.
	bulk = 128
)

// stream is what a gateway knows of revocations that keep coming. Once it insists, a key that has been overtaken still spreads and seals.
// That is an interim key. It shuts out all who were revoked before it was made, and the next is made after it.
type stream struct {
	// beganAt is when the current key ceased to fit, and grewAt when the revocations last changed.
	beganAt, grewAt base.Time
	// farBehind: the fetch under way is for more than bulk.
	farBehind bool
	// had are the digests of the last sets before this one.
	had []uint64
}

func (k *Keyring) insists() bool { return k.Self.Now-k.stream.beganAt >= insistAfter }

// followSet acts on a change of the set.
func (k *Keyring) followSet(before set) {
	s, r, now := &k.stream, &k.ring, k.Self.Now
	if before == (set{}) || before == (set{r.current.Set, r.current.Count}) {
		s.beganAt = now
	}
	if s.farBehind || k.set.count > before.count+bulk {
		s.beganAt = now
		k.loan.extend(now)
	}
	if s.had = append(s.had[max(len(s.had)+1-maxHad, 0):], before.digest); k.set.count <= before.count {
		s.had = nil
	}
	if !k.insists() || !k.interim(r.next.KeyName) {
		r.dropNext(now)
	}
	if !k.insists() || !k.inFleet() {
		k.changedAt = now
	}
}

// noteProgress also counts revocations that have only been signed anew. Those that change the set may come after thousands of them.
func (k *Keyring) noteProgress() {
	if k.stream.grewAt = k.Self.Now; k.stream.farBehind {
		k.loan.extend(k.Self.Now)
	}
}

func (k *Keyring) advanceRevocations() base.Time {
	next := k.revocations.Advance()
	k.followFetch()
	k.stream.farBehind = k.stream.farBehind && k.revocations.Fetching()
	return next
}

func (k *Keyring) hearRevocations(from *session.Sender, message wire.Message) {
	if m, ok := message.(*wire.Digest); ok && m.Topic == topic && m.Weight > k.summary.Weight+bulk {
		k.stream.farBehind = true
	}
	k.leftOut = false
	k.revocations.Hear(from, message)
	if k.leftOut {
		k.tellOfLastStep(from.Address)
		k.tellOfExclusion(from.Address)
	}
}

// interim reports whether a key is on its way, and was made before the last revocations.
func (k *Keyring) interim(key wire.KeyName) bool {
	return key.Rank == shared && 0 < key.Count && key.Count < k.set.count
}

// later orders keys that need not have been made after the same revocations.
func later(a, b wire.KeyName) bool {
	return b.Rank == lone || a.Count > b.Count || a.Count == b.Count && better(a, b)
}

// holdsAllOf reports whether this gateway has every revocation of the set with a digest.
func (k *Keyring) holdsAllOf(digest uint64) bool {
	return digest == k.set.digest || slices.Contains(k.stream.had, digest)
}

func (k *Keyring) offer() *wire.Keying {
	return &wire.Keying{Step: wire.Offer, Key: k.ring.next.KeyName, Set: k.set.digest}
}

func (k *Keyring) offerToAll() {
	for _, n := range k.Overlay.Neighbors {
		k.Pacer.Post(pacer.Chores, n.Address, k.offer())
	}
}
