package leaflist

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// firstRevision is the first of the wire that has leaves.
const firstRevision = 2

// trust is what shows that a list is current. Junk undoes it.
type trust struct{ base.Checked[agreement] }

// agreement is an unbroken run of Syncs in which neighbors have shown the same list as this one.
type agreement struct {
	// The run lasts from first to last.
	first, last base.Time
	// vouched: one of those lists was current.
	vouched bool
	// calmFrom is since when this gateway has been joined and awake.
	calmFrom base.Time
	// whole: it has had all that it was offered, after time enough to be offered it.
	whole bool
}

// Current reports whether the list has every leaf that has been acknowledged.
// News may not get past neighbors of an older release, so it is never current beside one.
func (l *List) Current() bool {
	a, now := l.trust.Get(), l.parts.Self.Now
	if !l.trust.Held() || now-a.last >= safety.ListAgrees || l.Fetching() {
		return false
	}
	settled := a.vouched || a.last-a.first >= safety.ListGossip
	return settled && !l.AmidOlder()
}

// Whole reports whether the list has caught up since the start and since the last stall.
// It may have fallen behind again.
func (l *List) Whole() bool { return l.trust.Get().whole }

// AmidOlder reports whether some neighbor runs a release that knows no leaves.
func (l *List) AmidOlder() bool {
	return slices.ContainsFunc(l.parts.Overlay.Neighbors, Older)
}

// Older reports whether a neighbor does.
func Older(n *overlay.Neighbor) bool { return n.Revision < firstRevision && n.Confirmed() }

// Accompany adds the list's sum to the datagram of a Sync.
// One that is still empty does so too, or a gateway that joins beside it would take the fleet to have no leaves.
func (l *List) Accompany() {
	if !l.Unheard() {
		l.parts.Port.Put(&wire.Listing{Sum: l.Saved().Sum(), Current: l.Current()})
	}
}

// OnListing takes in a neighbor's sum. With fresh, that came with its newest Sync.
func (l *List) OnListing(from netip.AddrPort, m *wire.Listing, fresh bool) {
	l.Compare(from, m.Sum)
	l.reviewTrust()
	a, now := l.trust.Get(), l.parts.Self.Now
	stale := now <= a.calmFrom && l.parts.Self.Joined // what is read right after a stall has lain in the socket
	if !fresh || stale || m.Sum != l.Saved().Sum() {
		return
	}
	if now-a.last >= safety.ListAgrees {
		a.first, a.vouched = now, false
	}
	a.last, a.vouched = now, a.vouched || m.Current
	l.trust.Set(a)
}

// Found trusts an empty list.
// The caller knows that the fleet has had no host until just now, so no leaf can have been acknowledged.
func (l *List) Found() {
	now := l.parts.Self.Now
	l.trust.Set(agreement{first: now, last: now, vouched: true, calmFrom: now, whole: true})
}

// Stalled distrusts the list after a time in which this gateway was not listening.
func (l *List) Stalled() {
	l.trust.Set(agreement{last: base.LongAgo, calmFrom: l.parts.Self.Now + base.LateWake})
}

func (l *List) reviewTrust() {
	now := l.parts.Self.Now
	if !l.trust.Held() {
		l.Stalled()
	}
	before := l.trust.Get()
	a := before
	switch {
	case !l.parts.Self.Joined:
		a.calmFrom = now
	case l.Fetching():
		a.last = base.LongAgo
	case !a.whole:
		a.whole = now-a.calmFrom >= safety.ListGossip || l.Current()
	}
	if a != before {
		l.trust.Set(a)
	}
}
