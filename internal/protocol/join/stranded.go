package join

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// word spreads through a whole fleet, and lapses unless its source renews it.
// It holds until a time. The neighbors were last told when that was told.
type word struct {
	until base.Checked[base.Time]
	told  base.Time
}

// left is how long it holds here.
func (w *word) left(now base.Time) base.Time {
	if !w.until.Held() {
		return 0
	}
	return max(w.until.Get()-now, 0)
}

// leftAfterHop is how long it holds for a neighbor.
func (w *word) leftAfterHop(now base.Time) base.Time { return max(w.left(now)-safety.StrandedToll, 0) }

func (w *word) renew(now, lasts base.Time) {
	w.until.Set(now + min(max(w.left(now), lasts), safety.StrandedLasts))
}

// spread renews the word if this gateway is a source, and passes it on when that is due.
func (w *word) spread(j *Join, source bool) {
	now := j.Self.Now
	if source {
		w.renew(now, safety.StrandedLasts)
	}
	if w.leftAfterHop(now) > 0 && (w.until.Get()-w.told).Abs() >= safety.StrandedEvery {
		w.told = w.until.Get()
		for _, n := range j.Table.Neighbors {
			j.Detector.Probe(n)
		}
	}
}

// reviewStranded spreads word of a gateway that has reached none of its seeds. The fleet that it was sent to may run
// behind a block, and a second one would deny its members, and be denied by them, with nothing to show for it on either side.
func (f *founding) reviewStranded(j *Join) {
	now, stranded := j.Self.Now, j.Contacts.Knocks.Stranded()
	f.beganAt = min(f.beganAt, now)
	if stranded && now >= f.beganAt+safety.StrandedAtMost || f.overruled(j) {
		f.gaveUp.Set(true)
	}
	if awaitsFounding(j) {
		f.stranded.spread(j, stranded && now >= f.beganAt+safety.StrandedAfter)
	}
}

// overruled reports whether those whom this gateway has told to wait for its seeds have founded a fleet all the same.
func (f *founding) overruled(j *Join) bool {
	knocks := &j.Contacts.Knocks
	return !j.Self.Joined && f.stranded.left(j.Self.Now) > 0 && !f.metFleet && j.Table.Anchored() && knocks.Novice() && knocks.ReachedNoSeed()
}

// waitsNoLonger reports whether this gateway, or another that it waited with, has given up its seeds.
func waitsNoLonger(j *Join) bool {
	f := &j.founding
	return f.drift.marks(j.Self.Now) || f.drift.Turn >= wire.LastTurn && f.gaveUp.Get()
}

func awaitsFounding(j *Join) bool {
	return !j.Self.Joined && !j.Table.Anchored() && !waitsNoLonger(j)
}

// describeFounding fills in what a neighbor is told of silent seeds.
func (j *Join) describeFounding(n *overlay.Neighbor, m *wire.Standing) {
	f := &j.founding
	m.Apart, m.NearApart = f.apart.own, f.apart.near
	if f.drift.concerns(n) {
		m.Drift = f.drift.Drift
	}
	if n.Joining && awaitsFounding(j) {
		m.Stranded = wire.SpanOf(f.stranded.leftAfterHop(j.Self.Now))
	}
}

// HeldBySeed reports whether such word, its own or another's, keeps this gateway from founding a fleet.
func (j *Join) HeldBySeed() bool {
	return awaitsFounding(j) && j.founding.stranded.left(j.Self.Now) > 0 && j.Contacts.Knocks.Novice() && !j.Contacts.Knocks.MayBeFirst()
}

// ReviewApart notes whether this gateway's fleet was founded without a seed, behind which the real one may run.
func (j *Join) ReviewApart(counted bool) {
	f := &j.founding
	// A newcomer's size, stated or from another's disk, must not keep it from giving its seeds up.
	f.counted = counted && (j.Self.Joined || !j.Contacts.Knocks.Novice())
	f.drift.review(j, f.gaveUp.Get())
	f.apart.review(j)
}

// FoundedApart reports whether this gateway, or one within two hops, says so.
func (j *Join) FoundedApart() bool {
	a := &j.founding.apart
	return a.own || a.near || slices.ContainsFunc(j.Table.Neighbors, func(n *overlay.Neighbor) bool { return n.Apart.Get() != overlay.Apart{} })
}
