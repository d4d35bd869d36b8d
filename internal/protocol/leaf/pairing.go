package leaf

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A keep-alive goes to both sites at once, and one tock answers for both. That saves a quarter of an idle leaf's data.
// It comes before the tries of each site by itself, which follow if it fails.

const (
	// longestPairedTrip leaves those tries nearly all of the grace.
	longestPairedTrip = time.Second
	// After pairingFails keep-alives in a row that this has not served, it is tried only each pairingRest.
	pairingFails, pairingRest = 3, 15 * time.Minute
)

type pairing struct {
	// turns are those of the renewals that were last paired, at triedAt.
	turns   [hostid.Sites]uint8
	triedAt base.Time
	fails   uint8
	// servedAt is when it last has.
	servedAt base.Time
}

// callEvery lets calls have what pairing saves, for as long as that keeps working.
func (l *Leaf) callEvery() base.Time {
	if l.self.Now-l.pairing.servedAt < (pairingFails+1)*l.config.Keepalive {
		return l.config.Plan.pairedCallEvery
	}
	return l.config.Plan.CallEvery
}

// mayPair reports whether a site has just begun a renewal that needs no word of its own.
func (l *Leaf) mayPair(s *site) bool {
	fresh := s.state == trying && s.tries == 0 && s.since == l.self.Now && s.turn != l.pairing.turns[s.number]
	// One that gives the other site's word on the address needs that to be fresh.
	if s.hidden && l.other(s).direct.IsValid() {
		return false
	}
	// The hosts take each other to be the first of their sites.
	return fresh && s.holder == l.ranked(s)[0] && s.roundTrip <= longestPairedTrip && l.mayTick(s)
}

func (l *Leaf) tryPaired() {
	p, now := &l.pairing, l.self.Now
	rests := p.fails == pairingFails && now-p.triedAt < pairingRest
	if rests || !l.mayPair(&l.sites[0]) || !l.mayPair(&l.sites[1]) {
		return
	}
	p.triedAt, p.fails = now, min(p.fails+1, pairingFails)
	for i := range l.sites {
		s := &l.sites[i]
		l.port.postTick(l.hosts.find(s.holder).reach(), s.turn, true)
		p.turns[i], s.dueAt = s.turn, now+s.gapAfter(now)
	}
}

func (l *Leaf) onTock(source netip.AddrPort, datagram []byte) {
	sent, tock := l.port.openTock(source, datagram)
	if sent.host == 0 || l.leaving {
		return
	}
	l.noteReached(source)
	held := wire.Held{Turn: sent.turn, Moved: tock.Moved, Better: tock.Better, Uncallable: tock.Uncallable}
	if s := l.siteOf(sent.host); tock.Moved {
		s.direct = netip.AddrPort{}
	}
	l.onHeld(sent.host, &held)
	if !sent.Paired || sent.turn != l.pairing.turns[hostid.Site(sent.host)] {
		return
	}
	other := l.other(l.siteOf(sent.host))
	if held.Turn = l.pairing.turns[other.number]; tock.Both {
		l.pairing.fails, l.pairing.servedAt = 0, l.self.Now
		l.onHeld(other.holder, &held)
	}
}
