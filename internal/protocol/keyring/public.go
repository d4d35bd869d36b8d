package keyring

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// OnUnopened takes a datagram that no group key opens, and reports whether it was under the public key or a visit's. The sender of any other is greeted.
func (k *Keyring) OnUnopened(source netip.AddrPort, datagram []byte) (public bool) {
	if k.ring.current.Rank == lone && k.Checking() {
		return true // Any caller may be among them. After a blackout no other gateway would know better.
	}
	sealer, header, payload := k.open(source, datagram)
	if sealer == nil {
		// An empty one answers a greeting. A greeting may have its receiver fetch, so it waits while the desk is busy.
		if len(datagram) > wire.SealBytes && (!k.busy(true) || k.isNeighbor(source)) {
			k.exchange.unopenedAt = k.Self.Now
			k.greet(source, wire.Hello)
		}
		return false
	}
	if sealer == k.public && !k.letsIn(source, header, payload) {
		return true
	}
	from := &session.Sender{Pointer: wire.Pointer{ID: header.Sender, Address: source}, Source: source}
	for message := range k.decoder.All(payload) {
		switch m := message.(type) {
		case *wire.Certificate:
			k.takePiece(source, m)
		case *wire.Keying:
			k.onKeying(source, m)
		case *wire.Fetch:
			k.onFetch(source, m, sealer)
		case *wire.Excerpt:
			k.onExcerpt(from, m)
		}
	}
	return true
}

// open returns the sealer that opens a datagram, or nil.
func (k *Keyring) open(source netip.AddrPort, datagram []byte) (*wire.Sealer, wire.Header, []byte) {
	for _, sealer := range [...]*wire.Sealer{k.public, k.visits.own, k.during(&k.visits.hosts, source)} {
		if sealer == nil {
			continue
		}
		if header, payload, err := sealer.Open(nil, datagram); err == nil {
			return sealer, header, payload
		}
	}
	return nil, wire.Header{}, nil
}

// Hear takes in a message of a register, or a neighbor's offer.
func (k *Keyring) Hear(from *session.Sender, message wire.Message) {
	if m, ok := message.(*wire.Keying); ok && m.Step == wire.Offer {
		if k.wants(m.Key) || m.Key.Count > k.set.count && k.loan.sealerOf(m.Key.ID) == nil {
			k.noteLead(from.Address, m.Key.Set)
		}
	}
	if m, ok := message.(*wire.Keying); ok && m.Step == wire.Refusal && len(m.Content) == 0 {
		k.onRefusal(from.Address, m, true)
	}
	if m, ok := message.(*wire.Digest); ok && m.Topic == oldestTopic {
		k.hearOldest(m)
	}
	if m, ok := message.(*wire.Fetch); ok && m.Topic == topic {
		k.visits.visitors.Put(from.Address, visit{}, maxStrangers) // It has a group key by now.
	}
	if k.hearRevocations(from, message); k.Own.Trust.Changing() {
		if m, ok := message.(*wire.Digest); ok && m.Topic == asideTopic {
			k.beginLastStep(k.successor())
		}
		k.aside.Hear(from, message)
	}
	k.followFetch()
}

// Accompany adds to the datagram of a Sync. A key that is about to seal is offered again, in case every offer was lost.
func (k *Keyring) Accompany(n *overlay.Neighbor) {
	if k.revocations.Accompany(n); k.Own.Trust.Changing() && k.asideSummary.Len > 0 {
		k.aside.Accompany(n)
	}
	k.nameOldest()
	if !k.Self.Joined && k.seeksFilers() {
		k.greet(n.Address, wire.Hello)
	}
	if k.ring.next.ID != 0 && k.Port.Room() > session.MaxMessageBytes/2 {
		k.Port.Put(k.offer())
	}
}

// SealerFor is shown each datagram as it leaves. It returns the public sealer for the exchange, and a visit's for that.
// It returns the next key's for one that is ahead, as after a heal, and otherwise nil.
func (k *Keyring) SealerFor(to netip.AddrPort, messages []byte) *wire.Sealer {
	if k.exchange.sending {
		return k.public
	}
	if sealer := k.visitSealer(to, messages); sealer != nil {
		return sealer
	}
	if len(k.Overlay.Neighbors) > 0 {
		k.exchange.accompaniedAt = k.Self.Now
	}
	// Word that its address is at fault has come under its key, so the key is not.
	lonely := (k.Self.Now-k.exchange.accompaniedAt).Abs() > lonelyAfter && !k.Self.Warned(base.WarnUnreachableAddress, lonelyAfter)
	if k.ring.current.Rank == lone || lonely {
		k.askForKey(to)
	}
	k.repeatFleet(to, messages)
	switch id, found := k.exchange.ahead.Get(to, maxStrangers); {
	case !found || k.Port.NextHop(to) != to:
		return nil
	case id == k.ring.next.ID:
		return k.early
	case k.fits(k.ring.current.KeyName):
		return nil
	default:
		return k.loan.sealerOf(id)
	}
}

// send sends the exchange's own messages.
func (k *Keyring) send() base.Time {
	k.exchange.sending = true
	k.exchange.outbox.TakeTurns(k.servesCallers())
	next := k.exchange.outbox.Drain()
	k.exchange.sending = false
	return next
}
