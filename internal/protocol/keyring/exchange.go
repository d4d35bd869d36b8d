package keyring

import (
	"errors"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Greetings are greetingGap apart, and at most one datagram in greetingShare.
	greetingGap, greetingShare = 100 * time.Millisecond, 8
	// greetingBurst may go at once. One answer is enough, and each costs its giver a key agreement.
	greetingBurst = 2
	// lonelyAfter is how long a gateway goes without neighbors before it doubts its key.
	lonelyAfter = 3 * time.Second
	// visitLasts is how long revocations are exchanged with an address under the public key.
	visitLasts   = 15 * time.Second
	maxStrangers = 512
	// leadTries are made after word of a better key, at most leadGap apart. The longest path has time for few round trips before that seals.
	leadTries, leadGap = 8, time.Second
)

// exchange is the state of asking others for keys. Giving one needs none.
type exchange struct {
	outbox proof.Outbox
	// sending: the datagram that is leaving is from that.
	sending bool
	lead    lead
	// greeted and visitors have when each address last was, or was one.
	greeted, visitors   proof.Cache[netip.AddrPort, base.Time]
	greetings, arrivals pace
	// ahead has the addresses that have the next key and may lack the current one, with that key's id.
	ahead proof.Cache[netip.AddrPort, uint64]
	// accompaniedAt is when the gateway last had a neighbor.
	accompaniedAt base.Time
}

// lead is a gateway that may have a better key, for the set with this digest.
type lead struct {
	address netip.AddrPort
	set     uint64
	tries   uint8
	dueAt   base.Time
}

func (e *exchange) audit(now base.Time) {
	e.greeted.Age()
	e.visitors.Age()
	e.ahead.Age()
	e.lead.tries, e.lead.dueAt = min(e.lead.tries, leadTries), min(e.lead.dueAt, now+visitLasts)
}

// wants reports whether a key would replace this gateway's best.
func (k *Keyring) wants(key wire.KeyName) bool {
	own := k.ring.best().KeyName
	return k.fits(key) && !k.Lenient() && (!k.fits(own) || better(key, own))
}

func (k *Keyring) noteLead(address netip.AddrPort, set uint64) {
	l := &k.exchange.lead
	if l.tries == 0 {
		l.dueAt = k.Self.Now
	}
	l.address, l.set, l.tries = address, set, leadTries
}

// leadDueAt is at once if the revocations have just become the lead's.
func (k *Keyring) leadDueAt() base.Time {
	if l := &k.exchange.lead; l.set == k.set.digest && l.address.IsValid() {
		l.tries = leadTries
		k.exchange.greeted.Put(l.address, base.LongAgo, maxStrangers)
		return k.Self.Now
	}
	return base.Never
}

// followLead greets the lead and a neighbor in turn, until the key has come.
func (k *Keyring) followLead() base.Time {
	l := &k.exchange.lead
	if l.tries == 0 {
		return base.Never
	}
	if l.dueAt <= k.Self.Now {
		to := l.address
		if n := k.Overlay.Draw(); n != nil && l.tries%2 == 1 {
			to = n.Address
		}
		k.greet(k.Port.NextHop(to), wire.Hello) // Behind a block it asks the relay, which passes on nothing under the public key.
		l.tries, l.dueAt = l.tries-1, k.Self.Now+min(k.greetAgainAfter(), leadGap)
	}
	return l.dueAt
}

func (k *Keyring) greetAgainAfter() base.Time { return max(k.Pacer.Timeout(0), 2*k.Self.Round) }

// greet shows another gateway this one's certificate and key, unless that was done just now.
func (k *Keyring) greet(to netip.AddrPort, step wire.KeyingStep) {
	e, now := &k.exchange, k.Self.Now
	if k.revocations.Fetching() {
		return // It would be given no key yet, and on a jammed link its greetings would leave the fetch no room.
	}
	at, found := e.greeted.Get(to, maxStrangers)
	if found && (now-at).Abs() < k.greetAgainAfter() || k.Revoked(k.Own.Number) || !e.greetings.allows(now, max(greetingGap, k.Pacer.Takes(greetingShare)), greetingBurst) {
		return
	}
	e.greeted.Put(to, now, maxStrangers)
	k.post(to, step, k.private.PublicKey().Bytes(), nil)
}

// post signs a step. A Handout's signature also covers the public key that it answers, so it is of no use to another run.
func (k *Keyring) post(to netip.AddrPort, step wire.KeyingStep, content, answered []byte) {
	m := &wire.Keying{
		Step: step, Key: k.ring.best().KeyName, Set: k.set.digest, Sum: k.summary.Sum, Weight: k.summary.Weight,
		Sender: k.Own.ID, Number: uint64(k.Own.Number), Content: content, Lenient: k.Lenient(),
	}
	m.Signature = k.Own.Sign(k.statement(*m, answered))
	k.exchange.outbox.Post(to, append(k.Certificates.Pieces(k.Own.ID, k.Own.Number), m)...)
}

func (k *Keyring) statement(m wire.Keying, answered []byte) credential.Statement {
	m.Signature = answered
	return credential.Statement{Purpose: "keying", Network: k.Self.Network, Content: new(wire.Encoder).Append(nil, &m)}
}

func (k *Keyring) onKeying(from netip.AddrPort, m *wire.Keying) {
	number, answered := credential.Number(m.Number), []byte(nil)
	switch m.Step {
	case wire.Offer:
		return
	case wire.Refusal:
		k.onRefusal(from, m)
		return
	case wire.Handout:
		answered = k.private.PublicKey().Bytes()
	default:
	}
	switch key, err := k.Certificates.KeyOf(m.Sender, number, from); {
	case k.Revoked(number):
		k.Refuse(from, number)
	case err != nil && !errors.Is(err, proof.ErrNotShown):
		k.exchange.outbox.Post(from, &wire.Keying{Step: wire.Refusal})
	case err != nil || k.settled(m) || !k.statement(*m, answered).SignedBy(key, m.Signature) || k.Revoked(k.Own.Number):
	case m.Step == wire.Handout:
		k.noteFiler(m)
		k.onHandout(from, m)
	default:
		k.onHello(from, m)
	}
}

// settled reports whether a step would change nothing, as when another gateway has answered first. It then needs no check.
func (k *Keyring) settled(m *wire.Keying) bool {
	if m.Set != k.set.digest || m.Lenient || k.Lenient() {
		return false
	}
	return m.Key.ID == k.ring.current.ID && k.ring.next.ID == 0 || m.Step == wire.Handout && !k.wants(m.Key)
}

// Refuse shows a gateway its revocation.
func (k *Keyring) Refuse(to netip.AddrPort, number credential.Number) {
	e := k.revocation(number)
	k.exchange.outbox.Post(to, &wire.Keying{Step: wire.Refusal, Weight: e.Version, Content: []byte(e.Note)})
}

// onRefusal believes one with no revocation only if it explains something, as anybody could have sent it.
func (k *Keyring) onRefusal(from netip.AddrPort, m *wire.Keying) {
	switch own := (register.Entry{Key: skipplus.ID(k.Own.Number), Version: m.Weight, Note: wire.Note(m.Content)}); {
	case k.Own.Trust.Admits(own):
		k.Write(own)
	case len(k.Overlay.Neighbors) == 0:
		k.Self.Warn(base.WarnUntrusted, from)
	}
}

func (k *Keyring) onHello(from netip.AddrPort, m *wire.Keying) {
	if r := &k.ring; r.current.Rank == lone && m.Key.Rank == lone && m.Key.ID != r.current.ID {
		r.current.Rank = shared // or a seed would take the key of every second caller
	}
	if m.Key.ID == k.ring.next.ID && m.Key.Rank >= established {
		k.exchange.ahead.Put(from, m.Key.ID, maxStrangers) // It seals with that already.
	}
	own := k.ring.best().KeyName
	switch {
	case m.Set != k.set.digest && m.Weight > k.summary.Weight: // It has nothing to fetch from here yet.
	case m.Set != k.set.digest, k.Lenient() && m.Key.ID == own.ID:
		k.post(from, wire.Handout, nil, m.Content)
	case k.fits(own) && !k.behind() && (!k.fits(m.Key) || better(own, m.Key)):
		k.post(from, wire.Handout, k.sealRing(m.Content), m.Content)
	}
	if k.fetchRevocations(from, m); m.Step == wire.Hello && k.wants(m.Key) {
		k.greet(from, wire.HelloBack)
	}
}

// fetchRevocations does so if another gateway's differ. The lighter of two fetches first.
func (k *Keyring) fetchRevocations(from netip.AddrPort, m *wire.Keying) {
	if e := &k.exchange; m.Set != k.set.digest && m.Weight >= k.summary.Weight {
		e.visitors.Put(from, k.Self.Now, maxStrangers)
		e.lead.address, e.lead.set = from, m.Set
		k.revocations.Hear(&session.Sender{Pointer: wire.Pointer{Address: from}}, &wire.Digest{Topic: topic, Sum: m.Sum, Weight: m.Weight, Bulk: true})
	}
}

func (k *Keyring) onHandout(from netip.AddrPort, m *wire.Keying) {
	if k.fetchRevocations(from, m); m.Set != k.set.digest || !k.wants(m.Key) {
		return
	}
	if given, ok := k.openRing(m.Content); ok && k.wants(given.best().KeyName) {
		k.exchange.lead = lead{}
		k.takeRing(given)
	}
}
