package keyring

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// precedenceLasts outlasts the gap between a caller's greetings.
	precedenceLasts = 5 * time.Second
	// Meanwhile callers with no pass, as those of release 0.6.1, are read for one in passlessShare datagrams of the budget.
	passlessShare = 8
	// maxPasses are remembered, or at least half as many. A flood would have to replay more true datagrams than that.
	maxPasses = 8192
)

// passes let callers that know the authority go before a flood. Anybody can make a datagram under the public key,
// from any address, and a true greeting costs a signature's check to tell from junk. A pass costs a hash.
type passes struct {
	// used keeps a copy of a true greeting from counting again.
	used proof.Cache[uint64, struct{}]
	// shownAt is when a stranger last showed one.
	shownAt  base.Time
	passless pace
}

// letsIn reports whether a datagram under the public key is to be read.
func (k *Keyring) letsIn(source netip.AddrPort, header wire.Header, payload []byte) bool {
	p, now := &k.passes, k.Self.Now
	switch {
	case k.isNeighbor(source):
		return true
	case k.usePass(header, payload):
		p.shownAt = now
		return true
	case (now-p.shownAt).Abs() >= precedenceLasts || k.lately(&k.desk.guests, source) || k.lately(&k.exchange.greeted, source):
		return true
	}
	return k.grants(passless, source, 0) && k.allows(&p.passless, passlessShare)
}

func (k *Keyring) usePass(header wire.Header, payload []byte) bool {
	fits := func(secret wire.Key) bool { return wire.Pass(secret, header, payload) == header.Boot }
	if _, used := k.passes.used.Get(header.Boot, maxPasses); used || !slices.ContainsFunc(k.Own.Secrets, fits) {
		return false
	}
	k.passes.used.Put(header.Boot, struct{}{}, maxPasses)
	return true
}
