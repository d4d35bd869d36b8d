package search

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// An origin has fetched the proofs of a list provedWithin after it was sent that.
	provedWithin = 700 * time.Millisecond
	// A collector keeps the origins of the last lendsFor, but from fewLenders to maxLenders.
	lendsFor               = 3 * provedWithin
	fewLenders, maxLenders = 8, 512
	// lendersNamed: one may have died, or lost a proof.
	lendersNamed = 2
)

// lender is an origin that a collector has sent its list. With certificates, each stranger that gets a list needs the proof of every member.
// It fetches those from an earlier origin, so that each serves about one other, and neither members nor collector serve the crowd.
type lender struct {
	address  netip.AddrPort
	servedAt base.Time
}

// lends reports whether a search names lenders. A narrow link needs its lists to be alike, so that they can be bundled.
func (p parts) lends(s *search) bool {
	return s.purpose == wire.List && s.leg == 0 && p.Port.Notarized() && p.Pacer.Budget() > base.MinBudget
}

// noteLender remembers an origin that has been served, unless its query has met loss.
func (p parts) noteLender(s *search, served reply.Asker) {
	if !p.lends(s) || served.Twice {
		return
	}
	if len(s.lenders) > fewLenders && p.Self.Now-s.lenders[0].servedAt > lendsFor {
		s.lenders = s.lenders[2:] // more than is added, or the oldest would stay once a crowd has thinned
	}
	if len(s.lenders) < maxLenders {
		s.lenders = append(s.lenders, lender{served.Origin, p.Self.Now})
	}
}

// drawLenders returns some of the origins that should have the proofs by now. While a crowd is new, the first borrow from
// this gateway, and the rest from the earlier half, who pass each proof on as it comes.
func (p parts) drawLenders(s *search) (drawn []netip.AddrPort) {
	if !p.lends(s) {
		return nil
	}
	ready := len(s.lenders) / 2
	for ready < len(s.lenders) && p.Self.Now-s.lenders[ready].servedAt >= provedWithin {
		ready++
	}
	if ready > 0 {
		first := p.Self.Random.IntN(ready)
		for i := range min(lendersNamed, ready) {
			drawn = append(drawn, s.lenders[(first+i)%ready].address)
		}
	}
	if len(drawn) < lendersNamed {
		drawn = append(drawn, p.Port.Address())
	}
	return drawn
}
