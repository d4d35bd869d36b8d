// Package proof makes a gateway's word its own. It stands between the port and all other layers, which know nothing of it.
//
// On the way out, it adds signatures to the messages that speak for a gateway: a report that it runs at an address, an echo, an
// answer to a watcher, or a goodbye. On the way in, it holds such a message back until the proof has come, and asks for that if need be.
// So a proof that is lost or forgotten costs a round trip, and all state here may be dropped at any time.
package proof

import (
	"encoding/binary"
	"iter"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The sizes of the caches.
const (
	// wholeFleet lets a control center check each of 131,072 gateways once.
	wholeFleet = 1 << 18
	// aPage has room for all that a collector passes on, or that is under way at once.
	aPage = 1024
	// aFew is for whole chains.
	aFew = 128
)

// ageEvery is how long an entry of a large cache lasts unused, at least.
const ageEvery = time.Hour

// askAgainAfter is how long after a run has shown an untrusted certificate it is asked once more. Another may have shown that in its name.
const askAgainAfter = 10 * time.Minute

// Parts are the layers below, and what the guard asks of those above.
type Parts struct {
	Self  *base.Self
	Port  *session.Port
	Pacer *pacer.Pacer
	Table *overlay.Table
	Own   *credential.Credentials

	Revoked func(credential.Number) bool
	// Lenient reports whether gateways with no certificate are still admitted. Proofs are then given, and none is required.
	Lenient func() bool
	// Thronged reports whether a crowd has lately been calling for the group key.
	Thronged func() bool
	// Raises reports whether an update would tell a watcher that a gateway is up.
	Raises func(*wire.Update) bool
	// Watched yields the gateways that a watcher lists.
	Watched iter.Seq[wire.Pointer]
	// Hosted returns the proof of a leaf's address and its chain, if this gateway is a host that has them.
	Hosted func(leaf wire.Pointer) (*wire.Proof, []byte)
	// ForWatch reports whether a host's answer would go to a watch. It is nil in a fleet with no host.
	ForWatch func(wire.Ticket) bool
	// Read takes in the messages that the port has been reopened with.
	Read func(*session.Sender)
	// Checker, if set, takes the checking of signatures off the core.
	Checker Checker
}

// Guard gives proofs, and requires them.
type Guard struct {
	Parts
	Certificates Certificates
	outbox       Outbox

	// places are the addresses that have been proved.
	places fleetCache[spot, place]
	// learned counts those that were new.
	learned uint32
	// located and farewells are the proofs that can be passed on.
	located   Cache[wire.Pointer, signed]
	farewells Cache[run, signed]
	// answered are the nonces whose answers have been proved, and challenges those that this gateway is to prove.
	answered   Cache[answer, bool]
	challenges Cache[uint32, challenge]
	// callers has when each address last said that it knows this gateway.
	callers Cache[netip.AddrPort, base.Time]
	// untrusted has when each run answered with a certificate that is not trusted. It may have the key from a gateway that still trusts its authority.
	untrusted Cache[answer, base.Time]
	// vouched are the leaves of which a host has signed that they run, with that host's certificate.
	vouched Cache[skipplus.ID, credential.Number]
	// secrets make the tokens. The first is the newer.
	secrets   [2][4]uint64
	renewedAt base.Time
	agedAt    base.Time
	// signedAfresh: a demand has had this gateway sign for its address since the last audit.
	signedAfresh bool

	waiting waiting
	decoder *wire.Decoder
}

// spot is a pointer in fewer bytes.
type spot struct {
	id   skipplus.ID
	ip   [16]byte
	port uint16
}

func spotOf(p wire.Pointer) spot { return spot{p.ID, p.Address.Addr().As16(), p.Address.Port()} }

// place is who has signed for an address. Its boot is that of the last answer proved there, or zero.
type place struct {
	number credential.Number
	boot   uint64
}

type holding struct {
	id     skipplus.ID
	number credential.Number
}

type signed struct {
	number    credential.Number
	signature []byte
}

type run struct {
	id   skipplus.ID
	boot uint64
}

// answer is one run's answer to a nonce. With no nonce, it stands only for the address.
type answer struct {
	wire.Pointer
	boot  uint64
	nonce uint32
}

type challenge struct {
	at    netip.AddrPort
	token wire.Token
	// known is a certificate that the challenger has, and owed says that this try has had no proof yet.
	known credential.Number
	owed  bool
}

// Init readies a guard where it lies.
func (g *Guard) Init(parts Parts) {
	*g = Guard{Parts: parts, decoder: new(wire.Decoder), agedAt: parts.Self.Now}
	g.outbox = NewOutbox(parts.Self, parts.Port, parts.Pacer)
	g.Certificates = Certificates{self: parts.Self}
	g.SetCredentials(parts.Own)
	g.Renew()
	g.Renew()
}

// SetCredentials replaces the gateway's own. What an authority that they leave out has vouched for counts no longer.
func (g *Guard) SetCredentials(own *credential.Credentials) {
	g.Own, g.Certificates.own, g.Self.LongChain = own, own, IsLong(own.Chain)
	g.untrusted = Cache[answer, base.Time]{}
	for _, n := range g.Table.Neighbors {
		if !g.answers(n.Pointer, n.Boot) {
			n.ProbeBy(g.Self.Now)
			g.Self.RepairSoon()
		}
	}
}

// ShutOutBy counts the neighbors whose certificates another list of authorities would not cover.
func (g *Guard) ShutOutBy(trust *credential.Trust) (count int) {
	for _, n := range g.Table.Neighbors {
		at, _ := g.places.Get(spotOf(n.Pointer), wholeFleet)
		if h, found := g.Certificates.Holder(at.number); found && !trust.Has(h.Root) {
			count++
		}
	}
	return count
}

// Renew draws a new secret. Tokens last until the second call after they were made.
func (g *Guard) Renew() {
	g.secrets[1], g.renewedAt = g.secrets[0], g.Self.Now
	for i := range g.secrets[0] {
		g.secrets[0][i] = g.Self.Random.Uint64()
	}
}

// Audit ages what is kept. Junk needs no more: it proves nothing that is asked about, or fails and is asked for again.
func (g *Guard) Audit() {
	now := g.Self.Now
	g.signedAfresh = false
	if (now - g.renewedAt).Abs() > 2*holdFor {
		g.Renew()
		g.answered.Age()
		g.challenges.Age()
		g.callers.Age()
		g.waiting.asked.Age()
		g.waiting.checkedSince.Age()
		g.waiting.long.askedAt.Age()
		g.waiting.fetchedAt.Age()
		g.waiting.owedTo.Age()
		g.Certificates.partial.Age()
	}
	if (now - g.agedAt).Abs() > ageEvery {
		g.agedAt = now
		g.places.Age()
		g.located.Age()
		g.vouched.Age()
		g.Certificates.chains.Age()
		g.Certificates.lastAt.Age()
		g.farewells.Age()
		g.Certificates.holders.Age()
		g.keepWatched()
	}
	if len(g.waiting.held) == 0 {
		g.waiting.held, g.waiting.early = nil, nil
	}
}

// keepWatched uses the keys of the watched. A calm one proves nothing for hours, and cannot be asked for its key once it has said goodbye.
func (g *Guard) keepWatched() {
	for gateway := range g.Watched {
		if at, found := g.places.Get(spotOf(gateway), wholeFleet); found {
			g.Certificates.known(gateway.ID, at.number)
		}
	}
}

// statement is what a proof's signature covers.
func (g *Guard) statement(m *wire.Proof, token wire.Token) credential.Statement {
	return statementOf(g.Self.Network, m, token)
}

// Location is what a gateway signs for an address.
func Location(network string, gateway wire.Pointer) credential.Statement {
	return statementOf(network, &wire.Proof{Step: wire.Located, Pointer: gateway}, wire.Token{})
}

func statementOf(network string, m *wire.Proof, token wire.Token) credential.Statement {
	at := spotOf(m.Pointer)
	content := binary.BigEndian.AppendUint64(make([]byte, 0, 64), uint64(m.ID))
	content = binary.BigEndian.AppendUint16(append(content, at.ip[:]...), at.port)
	content = append(binary.BigEndian.AppendUint64(content, m.Boot), token[:]...)
	purposes := [...]string{wire.Located: "address", wire.Answered: "answer", wire.Left: "goodbye"}
	return credential.Statement{Purpose: purposes[m.Step], Network: network, Content: content}
}

// Barred reports whether a run is known to be under a revoked certificate, or one that is not trusted.
func (g *Guard) Barred(gateway wire.Pointer, boot uint64) (credential.Number, bool) {
	at, found := g.places.Get(spotOf(gateway), wholeFleet)
	if found && at.boot == boot && g.Revoked(at.number) {
		return at.number, true
	}
	_, untrusted := g.untrusted.Get(answer{Pointer: gateway, boot: boot}, aFew)
	return at.number, untrusted && !g.Lenient() && !g.answers(gateway, boot)
}

// askIfUntrusted gives such a run another chance now and then. To hear it meanwhile would have it call the whole fleet anew.
func (g *Guard) askIfUntrusted(from *session.Sender) {
	run := answer{Pointer: from.Pointer, boot: from.Boot}
	since, untrusted := g.untrusted.Get(run, aFew)
	if untrusted && (g.Self.Now-since).Abs() >= askAgainAfter && !g.answers(run.Pointer, run.boot) {
		run.nonce = nonceOf(0)
		g.demand(&held{from: *from}, run)
	}
}
