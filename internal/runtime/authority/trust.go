package authority

import (
	"crypto/x509"
	"slices"
	"sync"
	"sync/atomic"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// checks has who has signed each revocation, under one list of trusted certificates.
type checks struct {
	network string
	trusted []*x509.Certificate
	// first is the gateway that has read it first, and may do so again at each reload.
	first   skipplus.ID
	signers sync.Map
	// kept: that is worth its memory, since an authority is being replaced, or several gateways of this process would check the same.
	kept atomic.Bool
	// passed is used once a second gateway has read the list.
	passed passedChecks
}

// mostPassed checks take about 3 MiB.
const mostPassed = 1 << 14

// passedChecks are the latest that any gateway of this process has made.
type passedChecks struct {
	mu     sync.Mutex
	latest proof.Cache[any, any]
}

func (p *passedChecks) Load(name any) (result any, found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.latest.Get(name, mostPassed)
}

func (p *passedChecks) Store(name, result any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest.Put(name, result, mostPassed)
}

func (c *checks) Load(entry any) (signer any, found bool) { return c.signers.Load(entry) }

func (c *checks) Store(entry, signer any) {
	if c.kept.Load() {
		c.signers.Store(entry, signer)
	}
}

// lastChecks are those of the last list that was read, which the rows of one agent mostly share.
var lastChecks atomic.Pointer[checks]

func newTrust(network string, trusted []*x509.Certificate, reader skipplus.ID) (*credential.Trust, error) {
	trust, err := credential.NewTrust(network, trusted)
	if err != nil {
		return nil, err
	}
	c := lastChecks.Load()
	if c == nil || c.network != network || !slices.EqualFunc(c.trusted, trusted, (*x509.Certificate).Equal) {
		c = &checks{network: network, trusted: trusted, first: reader}
		lastChecks.Store(c)
	}
	if reader != c.first || trust.Changing() {
		c.kept.Store(true)
	}
	if reader != c.first {
		trust.Share(&c.passed)
	}
	trust.Remember(c)
	return trust, nil
}
