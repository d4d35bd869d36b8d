package keyring

import (
	"crypto/sha256"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// visits are fetches of revocations between two that have no group key in common. They are sealed with a key that the host has put in its handout.
// A handout lacks that if the two had the same revocations at the greeting. The public key then serves.
type visits struct {
	// own has this gateway's key for its visitors.
	own             *wire.Sealer
	hosts, visitors proof.Cache[netip.AddrPort, visit]
}

type visit struct {
	at     base.Time
	sealer *wire.Sealer
}

func (k *Keyring) visitKey() wire.Key {
	private, _ := k.private.Bytes() // X25519 has them.
	return sha256.Sum256(append([]byte("fernmoor visit\x00"), private...))
}

// during returns the sealer of a visit that is under way, or nil.
func (k *Keyring) during(list *proof.Cache[netip.AddrPort, visit], address netip.AddrPort) *wire.Sealer {
	if v, found := list.Get(address, maxStrangers); found && (k.Self.Now-v.at).Abs() < visitLasts {
		return v.sealer
	}
	return nil
}

// mayLack reports whether this gateway is to fetch from another. The lighter of two does so first.
func (k *Keyring) mayLack(m *wire.Keying) bool {
	return m.Set != k.set.digest && m.Weight >= k.summary.Weight
}

// visit fetches from the giver of a handout.
func (k *Keyring) visit(host netip.AddrPort, m *wire.Keying, key wire.Key) {
	k.visits.hosts.Put(host, visit{k.Self.Now, wire.NewSealer(k.Self.Network, []wire.Key{key})}, maxStrangers)
	k.exchange.lead.address, k.exchange.lead.set = host, m.Set
	k.hearRevocations(&session.Sender{Pointer: wire.Pointer{Address: host}}, &wire.Digest{Topic: topic, Sum: m.Sum, Weight: m.Weight, Bulk: true, Urgent: true})
}

func (k *Keyring) onExcerpt(from *session.Sender, m *wire.Excerpt) {
	sealer := k.during(&k.visits.hosts, from.Source)
	expected := k.revocations.Fetching() && sealer != nil
	if expected {
		k.visits.hosts.Put(from.Source, visit{k.Self.Now, sealer}, maxStrangers)
	}
	if (expected || k.grants(checks, from.Source, 0)) && k.mayRead(expected) {
		k.Hear(from, m)
	}
}

// visitSealer returns nil unless all of a datagram's messages are of a visit.
func (k *Keyring) visitSealer(to netip.AddrPort, messages []byte) (sealer *wire.Sealer) {
	host, visitor := k.during(&k.visits.hosts, to), k.during(&k.visits.visitors, to)
	if host == nil && visitor == nil {
		return nil
	}
	for message := range new(wire.Decoder).All(messages) {
		if m, ok := message.(*wire.Fetch); ok && m.Topic == topic {
			sealer = host
		} else if m, ok := message.(*wire.Excerpt); ok && m.Topic == topic {
			sealer = visitor
		} else {
			return nil
		}
	}
	return sealer
}
