package proof

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// datagram is one that is leaving.
type datagram struct {
	to      netip.AddrPort
	payload []byte
	room    int
	// located and left are what it already proves, and shown is whose certificate it has.
	located wire.Pointer
	left    run
	shown   credential.Number
}

var notarized = wire.KindsOf(&wire.Query{}, &wire.Report{}, &wire.Bundle{}, &wire.Sync{}, &wire.Subscribe{}, &wire.Update{}, &wire.Goodbye{}, &wire.Gone{})

// Notarize returns a datagram's messages with the proofs that they need. Those that do not fit follow in another.
func (g *Guard) Notarize(to netip.AddrPort, messages []byte, room int) []byte {
	d := &datagram{to: to, payload: messages, room: room}
	for message := range g.decoder.Among(messages, notarized) {
		switch m := message.(type) {
		case *wire.Query:
			if m.To.ID == m.Subject && !m.Origin.IsValid() && g.canPassOn(m.To) && d.room > session.MaxMessageBytes/8 {
				g.add(d, &wire.Proof{Step: wire.Known})
			}
		case *wire.Report:
			g.addWord(d, m)
		case *wire.Bundle:
			g.addWord(d, &m.Report)
		case *wire.Sync:
			g.addAnswer(d, m.Echo)
			if m.Nonce != 0 && !slices.ContainsFunc(g.Table.Neighbors, func(n *overlay.Neighbor) bool { return n.Address == to && g.answers(n.Pointer, n.Boot) }) {
				g.addChallenge(d, m.Nonce)
			}
		case *wire.Subscribe:
			if m.Run == 0 {
				g.addChallenge(d, m.Nonce)
			}
		case *wire.Update:
			for _, side := range m.Sides {
				g.addFarewell(d, run{side.Departed.ID, side.Departed.Boot})
			}
			g.addAnswer(d, m.Nonce)
		case *wire.Goodbye:
			g.addFarewell(d, run{m.ID, m.Boot})
		case *wire.Gone:
			g.addFarewell(d, run{m.ID, m.Boot})
		}
	}
	return d.payload
}

func (g *Guard) add(d *datagram, messages ...wire.Message) {
	for _, m := range messages {
		if size := g.outbox.encoder.Room(m); size <= d.room {
			d.payload, d.room = g.outbox.encoder.Append(d.payload, m), d.room-size
		} else {
			g.outbox.Post(d.to, m)
		}
	}
}

// addCertified leaves a long chain out. Its receiver asks for that, unless it has it.
func (g *Guard) addCertified(d *datagram, m *wire.Proof) {
	number := credential.Number(m.Number)
	if pieces := g.Certificates.Pieces(m.ID, number); len(pieces) == 1 && d.shown != number {
		d.shown = number
		g.add(d, pieces...)
	}
	g.add(d, m)
}

// addWord leaves a collector's list alone. Its crowd would be sent the same dozens of proofs again and again.
func (g *Guard) addWord(d *datagram, m *wire.Report) {
	if m.Finding != wire.OwnWord || d.located == m.Living[0] {
		return
	}
	if at, found := g.callers.Get(d.to, aPage); !found || m.Living[0].ID != g.Self.ID || (g.Self.Now-at).Abs() > holdFor {
		if proof := g.locate(m.Living[0]); proof != nil {
			d.located = proof.Pointer
			g.addCertified(d, proof)
		}
	}
}

// canPassOn reports whether a gateway's word needs no proof here, nor for those whom this gateway may be asking for.
func (g *Guard) canPassOn(gateway wire.Pointer) bool {
	kept, found := g.located.Get(gateway, aPage)
	at, _ := g.places.Get(spotOf(gateway), wholeFleet)
	replaced := at.number != credential.FleetKey && at.number != kept.number
	return found && !replaced && g.placed(gateway) && len(g.Certificates.Pieces(gateway.ID, kept.number)) > 0
}

// locate returns the proof of an address, or nil if there is none.
func (g *Guard) locate(gateway wire.Pointer) *wire.Proof {
	m := &wire.Proof{Step: wire.Located, Pointer: gateway}
	switch kept, found := g.located.Get(gateway, aPage); {
	case g.isOwn(gateway) && (!found || kept.number != g.Own.Number):
		g.located.Put(gateway, g.sign(m, wire.Token{}), aPage)
	case found && len(kept.signature) <= credential.MaxSignatureBytes:
		m.Number, m.Signature = uint64(kept.number), kept.signature
	default:
		return nil
	}
	return m
}

func (g *Guard) isOwn(gateway wire.Pointer) bool {
	return gateway.ID == g.Self.ID && g.Port.Holds(gateway.Address)
}

func (g *Guard) sign(m *wire.Proof, token wire.Token) signed {
	m.Number, m.Signature = uint64(g.Own.Number), g.Own.Sign(g.statement(m, token))
	return signed{g.Own.Number, m.Signature}
}

// addChallenge does so even while no proof is required, or a revocation could not be matched with a neighbor.
func (g *Guard) addChallenge(d *datagram, nonce uint32) {
	if nonce &^= base.TryMask; g.holdsAnswer(d.to, nonce) {
		return
	}
	g.add(d, &wire.Proof{Step: wire.Challenge, Pointer: wire.Pointer{Address: d.to}, Nonce: nonce, Token: g.token(0, nonce), Number: g.knownAt(d.to)})
}

// knownAt returns the number of the certificate that is likeliest at an address and need not be sent, or zero.
func (g *Guard) knownAt(address netip.AddrPort) uint64 {
	last, _ := g.Certificates.lastAt.Get(address, aPage)
	if _, found := g.Certificates.known(last.id, last.number); !found {
		return 0
	}
	return uint64(last.number)
}

func (g *Guard) addAnswer(d *datagram, nonce uint32) {
	nonce &^= base.TryMask
	if c, _ := g.challenges.Get(nonce, aPage); c.owed && nonce != 0 && g.Port.Holds(c.at) && !isForUnsigning(c.token) {
		if g.challenges.Put(nonce, challenge{}, aPage); c.known == g.Own.Number {
			d.shown = c.known
		}
		g.addCertified(d, g.answer(nonce, c))
	}
}

func (g *Guard) answer(nonce uint32, c challenge) *wire.Proof {
	m := &wire.Proof{Step: wire.Answered, Pointer: wire.Pointer{ID: g.Self.ID, Address: c.at}, Boot: g.Port.Boot(), Nonce: nonce}
	g.sign(m, c.token)
	return m
}

// SignFarewell comes before this gateway's goodbyes. Nothing that it is asked to pass on may have that signed.
func (g *Guard) SignFarewell() {
	own := run{g.Self.ID, g.Port.Boot()}
	g.farewells.Put(own, g.sign(&wire.Proof{Step: wire.Left, Pointer: wire.Pointer{ID: own.id}, Boot: own.boot}, wire.Token{}), aPage)
}

func (g *Guard) addFarewell(d *datagram, gone run) {
	if kept, found := g.farewells.Get(gone, aPage); found && gone.boot != 0 && d.left != gone {
		d.left = gone
		g.add(d, &wire.Proof{Step: wire.Left, Pointer: wire.Pointer{ID: gone.id}, Boot: gone.boot, Number: uint64(kept.number), Signature: kept.signature})
	}
}

func (g *Guard) onDemand(from netip.AddrPort, m *wire.Proof) {
	if g.answersForLeaf(from, m) {
		return
	}
	var proof *wire.Proof
	switch own := g.isOwn(m.Pointer); {
	case isForUnsigning(m.Token), g.declines(from):
	case own && m.Nonce != 0:
		proof = g.answer(m.Nonce, challenge{at: m.Address, token: m.Token})
	case m.ID == g.Self.ID && m.Nonce != 0:
		g.Port.RefuseTranslation(m.Address) // It signs for no address on others' word, so that could never be proved.
	case own && !g.signedAfresh: // What it has been sending may be junk.
		g.located.Put(m.Pointer, signed{}, aPage)
		g.signedAfresh = true
		fallthrough
	case m.Nonce == 0:
		if proof = g.locate(m.Pointer); proof == nil {
			g.owe(from, m.Pointer) // as a lender, it may be waiting for that itself
		}
	}
	if proof == nil {
		return
	}
	if proof.Number != m.Number {
		pieces := g.Certificates.Pieces(proof.ID, credential.Number(proof.Number))
		if g.outbox.Post(from, g.rotated(pieces)...); len(pieces) == 0 {
			g.owe(from, m.Pointer)
			g.fetch(m.Pointer)
		}
	}
	g.outbox.Post(from, proof)
}

// owe notes who is to get a proof once it has come.
func (g *Guard) owe(asker netip.AddrPort, gateway wire.Pointer) {
	const maxOwed = 3
	if askers, _ := g.waiting.owedTo.Get(gateway, aPage); !slices.Contains(askers, asker) {
		g.waiting.owedTo.Put(gateway, append(askers[max(len(askers)+1-maxOwed, 0):], asker), aPage)
	}
}

// passOnFetched does not wait for the next demand. An asker behind a block has only three that get through.
func (g *Guard) passOnFetched(gateway wire.Pointer) {
	if askers, _ := g.waiting.owedTo.Get(gateway, aPage); len(askers) > 0 && g.canPassOn(gateway) {
		g.waiting.owedTo.Put(gateway, nil, aPage)
		for _, asker := range askers {
			g.onDemand(asker, &wire.Proof{Pointer: gateway})
		}
	}
}
