package proof

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Any member can write a host's name and address on a datagram, so a host signs what only a member itself could:
// for a watch each word that a leaf runs or has said goodbye, and for a lookup the first word that it runs.

// A host of the preview of 0.7.0 signs no word, so a forger would claim to be one. But that build signs any token,
// and later ones none that begins with unsigningMark. The nonces of such tokens end in unsigningTry, as no other does.
const (
	unsigningMark = "0.7.0"
	unsigningTry  = 2
	// unsigningEvery is how often a host must show that anew, since it may have been upgraded.
	unsigningEvery = time.Minute
)

func isForUnsigning(token wire.Token) bool { return bytes.HasPrefix(token[:], []byte(unsigningMark)) }

// ChallengeHost adds a challenge to a question whose answer may have to be signed.
func (g *Guard) ChallengeHost(m *wire.Ask) {
	isNew := func(leaf skipplus.ID) bool { return !g.isVouched(leaf) }
	if m.Watched || slices.ContainsFunc(m.IDs, isNew) {
		m.Challenge = g.challengeFor(0, m.Ticket)
	}
}

func (g *Guard) challengeFor(secret int, ticket wire.Ticket) wire.Token {
	return g.tokenFor(secret, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, ticket.Search), ticket.Stamp))
}

func (g *Guard) isVouched(leaf skipplus.ID) bool {
	by, found := g.vouched.Get(leaf, wholeFleet)
	if !found {
		return false
	}
	_, trusted := g.Certificates.Holder(by)
	return trusted && !g.Revoked(by)
}

// SignTell signs a host's answer, unless it could only deny or hold up.
func (g *Guard) SignTell(m *wire.Tell, challenge wire.Token) {
	if slices.ContainsFunc(m.Leases, isEvent) {
		m.Number, m.Signature = uint64(g.Own.Number), g.Own.Sign(g.statementOfTell(m, challenge))
	}
}

func isEvent(lease wire.Lease) bool { return lease.State == wire.Running || lease.State == wire.GaveUp }

func (g *Guard) statementOfTell(m *wire.Tell, challenge wire.Token) credential.Statement {
	content := new(wire.Encoder).Append(challenge[:], &wire.Tell{Leases: m.Leases})
	return credential.Statement{Purpose: "leases", Network: g.Self.Network, Content: content}
}

// needLeases takes a word on leaves only from a host, and a leaf's address only with that leaf's signature.
// It reports false for a word that no proof can mend.
func (g *Guard) needLeases(h *held, m *wire.Tell) bool {
	h.hosted = true
	for _, lease := range m.Leases {
		if lease.Address.IsValid() {
			g.need(h, answer{Pointer: wire.Pointer{ID: lease.ID, Address: lease.Address}})
		}
	}
	switch {
	case !g.mustBeSigned(m):
	case len(m.Signature) == 0:
		g.needUnsigning(h)
		return true
	case !g.counts(h.from.ID, credential.Number(m.Number)):
		return g.need(h, answer{h.from.Pointer, h.from.Boot, nonceOf(0)}) // The answer brings the run's certificate.
	case len(h.needs) == 0 && !g.takeTell(h.from.ID, m):
		return false
	}
	g.need(h, answer{Pointer: h.from.Pointer})
	return true
}

func (g *Guard) mustBeSigned(m *wire.Tell) bool {
	if g.ForWatch != nil && g.ForWatch(m.Ticket) {
		return slices.ContainsFunc(m.Leases, isEvent)
	}
	return slices.ContainsFunc(m.Leases, func(lease wire.Lease) bool { return lease.State == wire.Running && !g.isVouched(lease.ID) })
}

// takeTell reports whether a host has signed a word, and notes the leaves that run by that.
func (g *Guard) takeTell(host skipplus.ID, m *wire.Tell) bool {
	number := credential.Number(m.Number)
	key, _ := g.Certificates.known(host, number)
	covers := func(secret int) bool {
		return g.statementOfTell(m, g.challengeFor(secret, m.Ticket)).SignedBy(key, m.Signature)
	}
	if !hostid.Valid(host) || !slices.ContainsFunc([]int{0, 1}, covers) {
		return false
	}
	for _, lease := range m.Leases {
		if lease.State == wire.Running {
			g.vouched.Put(lease.ID, number, wholeFleet)
		}
	}
	return true
}

// needUnsigning has a host show that it signs no word. Its last proof stands while the next is on its way.
func (g *Guard) needUnsigning(h *held) {
	proofAt := func(at base.Time) answer {
		return answer{h.from.Pointer, h.from.Boot, uint32(at/unsigningEvery)*(base.TryMask+1) + unsigningTry}
	}
	switch next := proofAt(g.Self.Now); {
	case g.proves(next):
	case g.proves(proofAt(g.Self.Now - unsigningEvery)):
		g.demand(h, next)
	default:
		g.need(h, next)
	}
}

// answersForLeaf reports whether a demand is about a leaf of this host, and has dealt with it.
func (g *Guard) answersForLeaf(asker netip.AddrPort, m *wire.Proof) bool {
	if g.Hosted == nil || m.Nonce != 0 {
		return false
	}
	located, chain := g.Hosted(m.Pointer)
	if located == nil {
		return false
	}
	if located.Number != m.Number {
		g.outbox.Post(asker, g.rotated(PiecesOf(m.ID, chain))...)
	}
	g.outbox.Post(asker, located)
	return true
}
