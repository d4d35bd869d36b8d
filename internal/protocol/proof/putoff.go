package proof

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// MaxChecks is the most that a [Checker] should have under way: two rounds of a center's watch.
	MaxChecks = 4096
	// A proof that is being checked is not asked for again within checkTakes.
	checkTakes = time.Second
)

// Checker checks signatures beside the core, which has a whole fleet's to check when a center starts. It must not call the gateway.
type Checker interface {
	// Take reports whether it has room. It must then have [Check.Run] called, and give the check back for [Guard.Conclude].
	Take(*Check) bool
	// Behind reports whether so many wait that no more should be caused in bulk.
	Behind() bool
}

// Check is the arithmetic for one proof, done ahead. The proof is then taken in as any other, and finds that here.
type Check struct {
	guard *Guard
	from  netip.AddrPort
	proof wire.Proof

	// If there is a chain, the key comes from that.
	chain  []byte
	trust  *credential.Trust
	holder credential.Holder
	err    error

	key credential.PublicKey
	// The signature may be for any of the statements. fits has the results, up to the first that is true.
	statements []credential.Statement
	fits       []bool
}

// Run may be called at any time, on any goroutine.
func (c *Check) Run() {
	if c.chain != nil {
		c.holder, c.err = c.trust.Check(c.proof.ID, c.chain)
		c.key = c.holder.Key
	}
	for i := 0; i < len(c.statements) && c.err == nil && !slices.Contains(c.fits, true); i++ {
		c.fits = append(c.fits, c.statements[i].SignedBy(c.key, c.proof.Signature))
	}
}

// checkChain is [credential.Trust.Check]. A nil Check works it out, as does one that was about something else.
func (c *Check) checkChain(trust *credential.Trust, id skipplus.ID, chain []byte) (credential.Holder, error) {
	if c != nil && c.trust == trust && c.proof.ID == id && bytes.Equal(c.chain, chain) {
		return c.holder, c.err
	}
	return trust.Check(id, chain)
}

// signedBy is [credential.Statement.SignedBy] in the same way.
func (c *Check) signedBy(s credential.Statement, key credential.PublicKey, signature []byte) bool {
	if c != nil && c.key == key && bytes.Equal(c.proof.Signature, signature) {
		for i, fits := range c.fits {
			if done := c.statements[i]; done.Purpose == s.Purpose && bytes.Equal(done.Content, s.Content) {
				return fits
			}
		}
	}
	return s.SignedBy(key, signature)
}

// putOff reports whether the checker has a proof. The message that needs it is held meanwhile, as if the proof were late.
func (g *Guard) putOff(from netip.AddrPort, m *wire.Proof) bool {
	if g.Checker == nil || m.Step != wire.Located && m.Step != wire.Answered {
		return false
	}
	number, at := credential.Number(m.Number), spotOf(m.Pointer)
	key, known := g.Certificates.known(m.ID, number)
	if proved, _ := g.places.Get(at, wholeFleet); m.Step == wire.Located && known && proved.number == number {
		return false
	}
	if m.Step == wire.Located && g.isChecking(m.Pointer) {
		return true
	}
	c := &Check{guard: g, from: from, proof: *m, trust: g.Own.Trust, key: key}
	if !known {
		if c.chain = g.Certificates.shown(m.ID, from); c.chain == nil {
			return false
		}
	}
	c.proof.Signature = slices.Clone(m.Signature)
	if m.Step == wire.Answered {
		c.statements = []credential.Statement{g.statement(m, g.token(0, m.Nonce)), g.statement(m, g.token(1, m.Nonce))}
	} else {
		c.statements = []credential.Statement{g.statement(m, wire.Token{})}
	}
	if !g.Checker.Take(c) {
		return false
	}
	g.waiting.checkedSince.Put(at, g.Self.Now, 2*MaxChecks)
	return true
}

func (g *Guard) isChecking(gateway wire.Pointer) bool {
	if g.Checker == nil {
		return false
	}
	since, found := g.waiting.checkedSince.Get(spotOf(gateway), 2*MaxChecks)
	return found && (g.Self.Now-since).Abs() < checkTakes
}

// Conclude takes in the proofs of checks that have been run. [Guard.Release] must follow.
func (g *Guard) Conclude(checks []*Check) {
	for _, c := range checks {
		if c.guard != g {
			continue // It is from before the core was replaced.
		}
		g.waiting.checkedSince.Put(spotOf(c.proof.Pointer), base.LongAgo, 2*MaxChecks)
		if c.chain != nil {
			g.Certificates.partial.Put(wire.Pointer{ID: c.proof.ID, Address: c.from}, [][]byte{c.chain}, aFew)
		}
		g.check(c.from, &c.proof, c)
	}
}
