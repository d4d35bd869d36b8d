package proof

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

var taken = wire.KindsOf(&wire.From{}, &wire.Certificate{}, &wire.Proof{})

// Take takes in the proofs among a datagram's messages. It comes before any of those is read.
func (g *Guard) Take(from *session.Sender, messages []byte) {
	sender := from.Address
	for message := range g.decoder.Among(messages, taken) {
		switch m := message.(type) {
		case *wire.From:
			sender = m.Address
		case *wire.Certificate:
			g.Certificates.Take(sender, m)
			g.waiting.early = slices.DeleteFunc(g.waiting.early, func(early wire.Proof) bool { return early.ID == m.ID && g.check(sender, &early, nil) })
		case *wire.Proof:
			g.takeProof(sender, m)
		}
	}
	g.askIfUntrusted(from)
}

func (g *Guard) takeProof(from netip.AddrPort, m *wire.Proof) {
	switch w := &g.waiting; {
	case m.Step == wire.Challenge:
		g.challenges.Put(m.Nonce, challenge{m.Address, m.Token, credential.Number(m.Number), true}, aPage)
	case m.Step == wire.Known:
		g.callers.Put(from, g.Self.Now, aPage)
	case m.Step == wire.Demand:
		g.onDemand(from, m)
	case !g.check(from, m, nil) && m.Step != wire.Left:
		early := *m
		early.Signature = slices.Clone(m.Signature)
		w.early = append(w.early[max(len(w.early)+1-aFew, 0):], early)
	}
}

// check takes in a signed proof. It reports false if it must wait for the certificate. ahead is nil unless the proof has been put off.
func (g *Guard) check(from netip.AddrPort, m *wire.Proof, ahead *Check) (done bool) {
	number := credential.Number(m.Number)
	if m.Step > wire.Left || g.Revoked(number) || m.Step == wire.Answered && g.answers(m.Pointer, m.Boot) && g.proves(answer{m.Pointer, m.Boot, m.Nonce}) {
		return true
	}
	if ahead == nil && g.putOff(from, m) {
		return true
	}
	key, err := g.Certificates.keyOf(m.ID, number, from, ahead)
	// One that is passed on may be the last but one of a gateway that is in order.
	if err != nil && !errors.Is(err, ErrNotShown) && (m.Step != wire.Located || m.Address == from) {
		g.Self.Warn(base.WarnUntrusted, from)
	}
	if errors.Is(err, credential.ErrUntrusted) && m.Step == wire.Answered && m.Address == from {
		g.Self.NoteClaim(m.Pointer, wire.SignUntrusted)
		g.untrusted.Put(answer{Pointer: m.Pointer, boot: m.Boot}, g.Self.Now, aFew)
		g.outbox.Post(from, &wire.Keying{Step: wire.Refusal})
	}
	if err != nil {
		return false
	}
	if g.Revoked(number) { // Only the certificate shows whether a cutoff ends it.
		return true
	}
	g.Certificates.SeenAt(m.Pointer, number)
	g.takeSigned(from, m, func(token wire.Token) bool {
		if ahead == nil && m.Step != wire.Answered {
			return g.Own.Trust.SignedBy(g.statement(m, token), key, m.Signature)
		}
		return ahead.signedBy(g.statement(m, token), key, m.Signature)
	})
	return true
}

// takeSigned takes in a proof whose certificate counts, if its signature covers it.
func (g *Guard) takeSigned(from netip.AddrPort, m *wire.Proof, covers func(wire.Token) bool) {
	number := credential.Number(m.Number)
	at, _ := g.places.Get(spotOf(m.Pointer), wholeFleet)
	switch gone := (run{m.ID, m.Boot}); {
	case m.Step == wire.Left && !g.left(gone) && covers(wire.Token{}):
		g.farewells.Put(gone, signed{number, slices.Clone(m.Signature)}, aPage)
	case m.Step == wire.Answered && (covers(g.token(0, m.Nonce)) || covers(g.token(1, m.Nonce))):
		g.places.Put(spotOf(m.Pointer), place{number, m.Boot}, wholeFleet)
		g.Certificates.lastAt.Put(m.Address, holding{m.ID, number}, aPage)
		g.answered.Put(answer{m.Pointer, m.Boot, m.Nonce}, true, aPage)
	case m.Step == wire.Located && (at.number == number || covers(wire.Token{})):
		if at.number != number {
			g.places.Put(spotOf(m.Pointer), place{number: number}, wholeFleet)
		}
		// Whoever this is passed on to checks it.
		g.located.Put(m.Pointer, signed{number, slices.Clone(m.Signature)}, aPage)
		g.Certificates.keep(m.ID, number, from)
		g.passOnFetched(m.Pointer)
		if at.number == number && len(g.waiting.held) > leastHeld {
			return // It is no news, and to look through so many for each word would take a center's core.
		}
	default:
		return
	}
	if g.waiting.proved = true; at.number != number && m.Step != wire.Left {
		g.learned++
	}
}

// token needs no memory of whom it was sent to. It stands for a nonce, which is too short to be signed by itself, and may be foreseen.
func (g *Guard) token(secret int, nonce uint32) wire.Token {
	token := g.tokenFor(secret, binary.BigEndian.AppendUint32(nil, nonce))
	if nonce&base.TryMask == unsigningTry {
		copy(token[:], unsigningMark)
	}
	return token
}

func (g *Guard) tokenFor(secret int, subject []byte) wire.Token {
	var key []byte
	for _, word := range g.secrets[secret] {
		key = binary.BigEndian.AppendUint64(key, word)
	}
	mac := hmac.New(sha256.New, key)
	mac.Write(subject)
	return wire.Token(mac.Sum(nil))
}

// placed reports whether a gateway has signed for an address.
func (g *Guard) placed(gateway wire.Pointer) bool {
	at, found := g.places.Get(spotOf(gateway), wholeFleet)
	if found && g.counts(gateway.ID, at.number) {
		return true
	}
	return g.isOwn(gateway)
}

// counts reports whether a certificate is still at hand, and not revoked. That also keeps its key, for its goodbye.
func (g *Guard) counts(id skipplus.ID, number credential.Number) bool {
	_, found := g.Certificates.known(id, number)
	return found && !g.Revoked(number)
}

// answers reports whether the last answer that was proved at an address was of this run.
func (g *Guard) answers(gateway wire.Pointer, boot uint64) bool {
	at, found := g.places.Get(spotOf(gateway), wholeFleet)
	return found && at.boot == boot && boot != 0 && g.counts(gateway.ID, at.number)
}

// proves reports whether an answer has been proved, or its address if it has no nonce.
func (g *Guard) proves(a answer) bool {
	if a.nonce == 0 {
		return g.placed(a.Pointer)
	}
	_, found := g.answered.Get(a, aPage)
	return found && g.placed(a.Pointer)
}

func (g *Guard) left(gone run) bool {
	_, found := g.farewells.Get(gone, aPage)
	return found
}
