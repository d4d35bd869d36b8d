package leafwatch

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leafsearch"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// wordLies is the longest that a leaf's word may be on its way, and lie in a host's socket.
	wordLies = safety.LongestRoundTrip + safety.Grace
	// A watch gets no Down of a leaf that it has never had as up. Those gather for relistGathers, and it is then synced again.
	relistGathers = 2 * time.Second
)

func runOf(lease *wire.Lease) uint32 { return uint32(lease.Boot) | 1 }

// readersOf returns the clients that have a leaf as up.
func (f *Follower) readersOf(l *leaf) (readers []*client) {
	for _, c := range f.clients.all {
		if l.isUpFor(c) {
			readers = append(readers, c)
		}
	}
	return readers
}

// tellUp tells all clients of a change, and in any case those that have not had the leaf as up.
func (f *Follower) tellUp(l *leaf, found *leafsearch.Finding, began base.Time) {
	now, lease := f.Self.Now, &found.Lease
	up := watch.Event{
		Kind: watch.Up, Leaf: true, Gateway: wire.Pointer{ID: l.id, Address: lease.Address}, Run: runOf(lease),
		Profile: alike.Of(lease.Profile), Twin: lease.Twin, Senior: lease.Senior,
	}
	up.Marks.Translated = !lease.Address.IsValid()
	heardAt := now - found.Heard
	if up.Run == l.told.Run && f.isOlder(l, found) {
		up, heardAt = l.told, l.heardAt
	}
	if l.up && up.Run == l.told.Run && found.Since > l.since && !up.Gateway.Address.IsValid() {
		up.Gateway, up.Marks = l.told.Gateway, l.told.Marks // A call has only one site's word, and that may see a NAT.
	}
	same := up.Gateway == l.told.Gateway && up.Run == l.told.Run && up.Twin.IsValid() == l.told.Twin.IsValid()
	changed := l.suspect || !same || !up.Profile.Equal(l.told.Profile)
	before := *l
	l.told, l.heardAt, l.checkedAt = up, heardAt, began
	l.since, l.ranAt = base.LongAgo, max(l.ranAt, found.Since, heardAt-wordLies)
	l.up, l.suspect, l.marked, l.withheld = true, false, false, nil
	for _, c := range f.readersOf(l) {
		had := before.isUpFor(c)
		succeeds := slices.ContainsFunc(before.withheld, func(w withheldDown) bool { return w.client == c })
		if changed || !had || succeeds {
			f.showLeaf(c, l, had && before.told.Twin.IsValid())
		}
	}
	f.Ran(l.id, heardAt)
}

// isOlder reports whether a leaf that is up has been heard since the word of a finding.
func (f *Follower) isOlder(l *leaf, found *leafsearch.Finding) bool {
	return l.up && f.Self.Now-found.Heard < l.heardAt-f.Pacer.RoundTrip()
}

// upOf returns a leaf's last Up, as of now.
func (f *Follower) upOf(l *leaf) watch.Event {
	up := l.told
	up.HeardAgo = max(f.Self.Now-l.heardAt, time.Millisecond)
	return up
}

func (f *Follower) tellDown(l *leaf, found *leafsearch.Finding, began base.Time) {
	now := f.Self.Now
	down := l.told
	down.Kind, down.Reason, down.Partitioned, down.Senior = watch.Down, watch.ReasonSilent, found.Marked, false
	// The hosts that have spoken may know only of an earlier run.
	heardAt, saidGoodbye := l.heardAt, false
	if found.Heard > 0 && (now-found.Heard > heardAt || runOf(&found.Lease) == l.told.Run) {
		heardAt, saidGoodbye = now-found.Heard, found.Lease.State == wire.GaveUp
	}
	if saidGoodbye {
		down.Reason = watch.ReasonLeft
		if found.Lease.Power {
			down.Reason = watch.ReasonPower
		}
	}
	// A goodbye may have had to wait for a host that has failed, or for the lease of a run before.
	if !saidGoodbye || now-heardAt > safety.LongestRoundTrip {
		down.SilentFor = now - heardAt + safety.WordLasts + safety.LongestRoundTrip
	}
	for _, c := range f.readersOf(l) {
		f.showLeafGone(c, l, down)
	}
	for _, c := range f.clients.all {
		if c.unheard.Has(l.id) {
			c.relistAt = min(c.relistAt, now+relistGathers)
		}
	}
	// Hosts that are out of reach, as they are to a gateway that starts in a cut, show nothing of a leaf that was never up.
	if l.up || found.Lease.State == wire.GaveUp {
		l.since = max(l.since, began)
	}
	l.up, l.suspect, l.marked, l.checkedAt = false, false, found.Marked, began
}

func (f *Follower) tellSuspect(l *leaf) {
	if !l.suspect && !f.isMember(l.id) {
		suspect := l.told
		suspect.Kind, suspect.Senior = watch.Suspect, false
		for _, c := range f.readersOf(l) {
			c.emit(suspect)
		}
	}
	l.suspect = true
}
