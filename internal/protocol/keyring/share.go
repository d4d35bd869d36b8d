package keyring

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// share is how much of something one machine may have of the desk, so that none can use up what there is for all: a burst, and then one in each gap.
type share struct {
	burst int
	gap   base.Time
}

var (
	// Many gateways may share a machine, so these two start afresh with each good signature.
	checks, invitations = share{16, time.Second}, share{8, 2 * time.Second}
	// No gateway greets more often than this, so the rest are replays.
	repeats = share{16, 200 * time.Millisecond}
	// One machine must not use up all that callers with no pass get.
	passless = share{2 * wire.MaxPieces, 50 * time.Millisecond}
	// Pieces of chains must not push another machine's out before all have come.
	askedPieces, unaskedPieces = share{3 * wire.MaxPieces, 5 * time.Millisecond}, share{2 * wire.MaxPieces, 10 * time.Millisecond}
)

// claim is a machine's on a share, or that of one certificate there.
type claim struct {
	share
	machine [16]byte
	number  uint64
}

// grants sets neighbors no limit, or a stranger could use it up in their name.
func (k *Keyring) grants(s share, from netip.AddrPort, number uint64) bool {
	c := claim{s, from.Addr().As16(), number}
	used, found := k.desk.claims.Get(c, maxStrangers)
	if !found {
		used = pace{base.LongAgo}
	}
	allowed := used.allows(k.Self.Now, s.gap, s.burst)
	k.desk.claims.Put(c, used, maxStrangers)
	return allowed || k.isNeighbor(from)
}

func (k *Keyring) mayCheck(from netip.AddrPort, m *wire.Keying) bool {
	return k.grants(repeats, from, m.Number) && k.grants(checks, from, 0)
}

func (k *Keyring) refillShares(from netip.AddrPort) {
	for _, s := range [...]share{checks, invitations} {
		k.desk.claims.Put(claim{s, from.Addr().As16(), 0}, pace{base.LongAgo}, maxStrangers)
	}
}

func (k *Keyring) takePiece(from netip.AddrPort, m *wire.Certificate) {
	asked := k.lately(&k.desk.guests, from) || k.lately(&k.exchange.greeted, from)
	if asked && k.grants(askedPieces, from, 0) || k.grants(unaskedPieces, from, 0) {
		k.Certificates.Take(from, m)
	}
}
