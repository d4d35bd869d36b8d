package keyring

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// pace spaces events, after a burst.
type pace struct{ at base.Time }

func (p *pace) allows(now, gap base.Time, burst int) bool {
	if (p.at - now).Abs() < gap {
		return false
	}
	p.at = min(max(p.at, now-base.Time(burst)*gap)+gap, now)
	return true
}

// mayRead bounds what strangers can make this gateway check and send, to about half of its budget.
func (k *Keyring) mayRead() bool {
	return k.exchange.arrivals.allows(k.Self.Now, 2*k.Self.Round/base.Time(min(k.Self.Budget, base.DefaultBudget)), 2*base.DefaultBudget)
}

// OnUnopened takes a datagram that no group key opens, and reports whether it was under the public key. The sender of any other is greeted.
func (k *Keyring) OnUnopened(source netip.AddrPort, datagram []byte) (public bool) {
	header, payload, err := k.public.Open(nil, datagram)
	if err != nil {
		if len(datagram) > wire.SealBytes { // an empty one answers a greeting
			k.greet(source, wire.Hello)
		}
		return false
	}
	if !k.mayRead() {
		return true
	}
	from := &session.Sender{Pointer: wire.Pointer{ID: header.Sender, Address: source}, Source: source}
	for message := range k.decoder.All(payload) {
		switch m := message.(type) {
		case *wire.Certificate:
			k.Certificates.Take(source, m)
		case *wire.Keying:
			k.onKeying(source, m)
		case *wire.Fetch:
			k.onFetch(from, m)
		case *wire.Excerpt:
			k.Hear(from, m)
		}
	}
	return true
}

// onFetch gives anybody the revocations, which are no secret.
func (k *Keyring) onFetch(from *session.Sender, m *wire.Fetch) {
	granted := uint8(1)
	for granted < m.Excerpts && k.mayRead() {
		granted++
	}
	m.Excerpts = granted
	k.exchange.visitors.Put(from.Source, k.Self.Now, maxStrangers)
	k.revocations.Hear(from, m)
}

// Hear takes in a message of a register, or a neighbor's offer.
func (k *Keyring) Hear(from *session.Sender, message wire.Message) {
	if m, ok := message.(*wire.Keying); ok && m.Step == wire.Offer && (k.wants(m.Key) || m.Key.Count > k.set.count) {
		k.noteLead(from.Address, m.Key.Set)
	}
	if k.revocations.Hear(from, message); k.Own.Trust.Changing() {
		k.aside.Hear(from, message)
	}
	k.followTable()
}

// Accompany adds to the datagram of a Sync. A key that is about to seal is offered again, in case every offer was lost.
func (k *Keyring) Accompany(n *overlay.Neighbor) {
	if k.revocations.Accompany(n); k.Own.Trust.Changing() && k.asideSummary.Len > 0 {
		k.aside.Accompany(n)
	}
	if !k.Self.Joined && k.seeksFilers() {
		k.greet(n.Address, wire.Hello)
	}
	if k.ring.next.ID != 0 && k.Port.Room() > session.MaxMessageBytes/2 {
		k.Port.Put(&wire.Keying{Step: wire.Offer, Key: k.ring.next.KeyName})
	}
}

// SealerFor is shown each datagram as it leaves. It returns the public sealer if the receiver may have no key in common with this gateway,
// and the messages are no secret. It returns the next key's for one that is ahead, as after a heal, and otherwise nil.
func (k *Keyring) SealerFor(to netip.AddrPort, messages []byte) *wire.Sealer {
	if k.exchange.sending {
		return k.public
	}
	if at, found := k.exchange.visitors.Get(to, maxStrangers); found && (k.Self.Now-at).Abs() < visitLasts && onlyRevocations(messages) {
		return k.public
	}
	if len(k.Overlay.Neighbors) > 0 {
		k.exchange.accompaniedAt = k.Self.Now
	}
	if k.ring.current.Rank == lone || (k.Self.Now-k.exchange.accompaniedAt).Abs() > lonelyAfter {
		k.greet(to, wire.Hello)
	}
	if id, found := k.exchange.ahead.Get(to, maxStrangers); found && id == k.ring.next.ID && k.Port.NextHop(to) == to {
		return k.early
	}
	return nil
}

func onlyRevocations(messages []byte) bool {
	for message := range new(wire.Decoder).All(messages) {
		fetch, isFetch := message.(*wire.Fetch)
		excerpt, isExcerpt := message.(*wire.Excerpt)
		if (!isFetch || fetch.Topic != topic) && (!isExcerpt || excerpt.Topic != topic) {
			return false
		}
	}
	return true
}

// send sends the exchange's own messages.
func (k *Keyring) send() base.Time {
	k.exchange.sending = true
	next := k.exchange.outbox.Drain()
	k.exchange.sending = false
	return next
}
