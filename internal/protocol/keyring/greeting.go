package keyring

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Greetings are greetingGap apart, and at most one datagram in greetingShare.
	greetingGap, greetingShare = 100 * time.Millisecond, 8
	// greetingBurst may go at once. One answer is enough, and each costs its giver a key agreement.
	greetingBurst = 2
	// referralLasts is how long a caller goes on asking the members that it was sent on to.
	referralLasts = 32 * time.Second
	// followGap spaces the greetings that referrals lead to, so that a caller of several seeds is served by one member.
	followGap = 300 * time.Millisecond
	// One greeting in seedOneIn still goes to the seed then, which may be the only member within reach.
	seedOneIn = 6
	// refusedGap spaces all greetings of a gateway that keeps being refused, however many call it.
	refusedGap = 5 * time.Second
	// echoBytes of a greeting's public key show that a referral answers it.
	echoBytes = 8
)

// vainGreetings are those to a stranger that keeps needing them. They still keep the warnings at both ends raised.
var vainGreetings = base.Slowing{LongestGap: 20 * time.Second, Rest: 2 * time.Minute}

func (k *Keyring) greetAgainAfter() base.Time { return max(k.Pacer.Timeout(0), 2*k.Self.Round) }

// greet shows another gateway this one's certificate and key, unless that was done just now. While a fetch gets answers, it can only borrow a key.
func (k *Keyring) greet(to netip.AddrPort, step wire.KeyingStep) {
	e, now := &k.exchange, k.Self.Now
	if k.Revoked(k.Own.Number) || k.revocations.Advancing() && (!k.mayBorrow() || !k.loan.asks.allows(now, loanGap, 1)) {
		return
	}
	at, found := e.greeted.Get(to, maxStrangers)
	greetings := &e.greetings
	if k.isNeighbor(to) {
		greetings = &e.nearGreetings
	}
	if found && (now-at).Abs() < k.greetAgainAfter() || !greetings.allows(now, max(greetingGap, k.Pacer.Takes(greetingShare)), greetingBurst) {
		return
	}
	if step == wire.Hello && !k.isNeighbor(to) && !e.repeats.Allow(to, now, vainGreetings) {
		return
	}
	if k.Refused() && !e.despite.allows(now, refusedGap, 1) {
		return
	}
	chain := k.chain()
	if len(chain) > 1 && step == wire.Hello && !k.isNeighbor(to) {
		chain = nil // It is asked for. A crowd that began with it would fill a seed's link.
	}
	k.sendGreeting(to, step, chain)
}

// askForKey is the greeting of a gateway that doubts its key, beside a knock. Once it has been sent on, it leaves the seed to those who have not.
func (k *Keyring) askForKey(to netip.AddrPort) {
	if e := &k.exchange; e.members[0].IsValid() && (k.Self.Now-e.referredAt).Abs() < referralLasts && k.Self.Random.IntN(seedOneIn) > 0 {
		to = cmp.Or(e.members[k.Self.Random.IntN(len(e.members))], e.members[0])
	}
	k.greet(to, wire.Hello)
}

func (k *Keyring) chain() []wire.Message { return k.Certificates.Pieces(k.Own.ID, k.Own.Number) }

func (k *Keyring) sendGreeting(to netip.AddrPort, step wire.KeyingStep, chain []wire.Message) {
	m := k.step(step, k.private.PublicKey().Bytes())
	if (to == k.lender || to == k.otherFile) && k.borrowsFileKey() {
		m.Key = wire.KeyName{} // Its key file counts, whichever key is the better.
	}
	k.exchange.greeted.Put(to, k.Self.Now, maxStrangers)
	k.post(to, chain, m, nil)
}

// referral answers a greeting with the address of another to ask. With none, it asks for the greeting again, and the certificate.
func referral(greeting *wire.Keying, to netip.AddrPort) *wire.Keying {
	content, _ := to.AppendBinary(slices.Clone(greeting.Content[:min(len(greeting.Content), echoBytes)])) // It never fails.
	return &wire.Keying{Step: wire.Referral, Content: content}
}

// onReferral needs no signature, since all that it leads to is a greeting.
func (k *Keyring) onReferral(from netip.AddrPort, m *wire.Keying) {
	e, now := &k.exchange, k.Self.Now
	var to netip.AddrPort
	rest, echoes := bytes.CutPrefix(m.Content, k.private.PublicKey().Bytes()[:echoBytes])
	if !echoes || to.UnmarshalBinary(rest) != nil || !k.lately(&e.greeted, from) || k.revocations.Fetching() || m.Lenient && !k.needsLender(m.Key) {
		return
	}
	k.Met(wire.Pointer{Address: from}, false)
	switch chain := k.chain(); {
	case !to.IsValid():
		if e.invited.allows(now, max(followGap, k.Pacer.Takes(greetingShare*len(chain))), 1) {
			k.sendGreeting(from, wire.Hello, chain)
		}
	case e.referred.allows(now, max(followGap, k.Pacer.Takes(greetingShare)), 1):
		if len(chain) > 1 {
			chain = nil
		}
		if to = base.Unmapped(to); !m.Lenient {
			copy(e.members[1:], e.members[:])
			e.members[0], e.referredAt = to, now
		}
		k.sendGreeting(to, wire.Hello, chain)
	}
}
