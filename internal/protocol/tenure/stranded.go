package tenure

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// word spreads through a whole fleet, and lapses unless its source renews it.
// It holds until a time. The neighbors were last told when that was told.
type word struct{ until, told base.Time }

func (w *word) hear(now base.Time, lasts wire.Span) { w.until = max(w.until, now+lasts.Duration()) }

// left is how long it holds for a neighbor.
func (w *word) left(now base.Time) base.Time { return max(w.until-now-safety.StrandedToll, 0) }

// spread renews the word if this gateway is a source, and passes it on when that is due.
func (w *word) spread(t *Tenure, source bool) {
	now := t.Self.Now
	if w.until = min(w.until, now+safety.StrandedLasts); source {
		w.until = now + safety.StrandedLasts
	}
	if w.left(now) > 0 && (w.until-w.told).Abs() >= safety.StrandedEvery {
		w.told = w.until
		for _, n := range t.Table.Neighbors {
			t.Detector.Probe(n)
		}
	}
}

// reviewStranded spreads word of a gateway that has reached none of its seeds. The fleet that it was sent to may run
// behind a block, and a second one would deny its members, and be denied by them, with nothing to show for it on either side.
func (f *founding) reviewStranded(t *Tenure) {
	now, stranded := t.Self.Now, t.Contacts.Knocks.Stranded()
	f.beganAt = min(f.beganAt, now)
	if stranded && now >= f.givesUpAt() || f.overruled(t) {
		f.gaveUpAt = f.givesUpAt()
	}
	if awaitsFounding(t) {
		f.stranded.spread(t, stranded && now >= f.beganAt+safety.StrandedAfter)
	}
}

// overruled reports whether those whom this gateway has told to wait for its seeds have founded a fleet all the same.
func (f *founding) overruled(t *Tenure) bool {
	knocks := &t.Contacts.Knocks
	return !t.Self.Joined && t.Self.Now < f.stranded.until && !f.metFleet && t.Table.Anchored() && knocks.Novice() && knocks.ReachedNoSeed()
}

func (f *founding) givesUpAt() base.Time { return f.beganAt + safety.StrandedAtMost }

func (f *founding) gaveUp() bool { return f.gaveUpAt == f.givesUpAt() }

// waitsNoLonger reports whether this gateway, or another that it waited with, has given up its seeds.
func waitsNoLonger(t *Tenure) bool {
	f := &t.founding
	return f.drift.marks(t.Self.Now) || f.drift.Turn >= wire.LastTurn && f.gaveUp()
}

func awaitsFounding(t *Tenure) bool {
	return !t.Self.Joined && !t.Table.Anchored() && !waitsNoLonger(t)
}

// DescribeFounding fills in what a neighbor is told of silent seeds.
func (t *Tenure) DescribeFounding(n *overlay.Neighbor, m *wire.Standing) {
	f := &t.founding
	m.Apart, m.NearApart = f.apart.own, f.apart.near
	if f.drift.concerns(n) {
		m.Drift = f.drift.Drift
	}
	if n.Joining && awaitsFounding(t) {
		m.Stranded = wire.SpanOf(f.stranded.left(t.Self.Now))
	}
}

// HeldBySeed reports whether such word, its own or another's, keeps this gateway from founding a fleet.
func (t *Tenure) HeldBySeed() bool {
	return awaitsFounding(t) && t.Self.Now < t.founding.stranded.until && t.Contacts.Knocks.Novice() && !t.Contacts.Knocks.MayBeFirst()
}

// ReviewApart notes whether this gateway's fleet was founded without a seed, behind which the real one may run.
func (t *Tenure) ReviewApart(counted bool, reached func() int) {
	f := &t.founding
	// A newcomer's size, stated or from another's disk, must not keep it from giving its seeds up.
	f.counted = counted && (t.Self.Joined || !t.Contacts.Knocks.Novice())
	f.stranded.until = min(f.stranded.until, t.Self.Now+safety.StrandedLasts)
	f.drift.review(t, f.gaveUp())
	f.apart.review(t, reached)
}

// FoundedApart reports whether this gateway, or one within two hops, says so.
func (t *Tenure) FoundedApart() bool {
	a := &t.founding.apart
	return a.own || a.near || slices.ContainsFunc(t.Table.Neighbors, func(n *overlay.Neighbor) bool { return n.Apart || n.NearApart })
}
