package tenure

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// reviewStranded spreads word of a gateway that has reached none of its seeds. The fleet that it was sent to may run
// behind a block, and a second one would deny its members, and be denied by them, with nothing to show for it on either side.
func (f *founding) reviewStranded(t *Tenure) {
	now := t.Self.Now
	f.beganAt, f.strandedUntil = min(f.beganAt, now), min(f.strandedUntil, now+safety.StrandedLasts)
	if t.Contacts.Knocks.Stranded() && now >= f.beganAt+safety.StrandedAfter {
		f.strandedUntil = now + safety.StrandedLasts
	}
	if f.strandedFor(t) > 0 && (f.strandedUntil-f.strandedTold).Abs() >= safety.StrandedEvery {
		f.strandedTold = f.strandedUntil
		for _, n := range t.Table.Neighbors {
			t.Detector.Probe(n)
		}
	}
}

// strandedFor is how long the neighbors are told to wait for that.
func (f *founding) strandedFor(t *Tenure) base.Time {
	if t.Self.Joined || t.Table.Anchored() {
		return 0
	}
	return max(f.strandedUntil-t.Self.Now-safety.StrandedToll, 0)
}

// DescribeFounding fills in what a neighbor is told of silent seeds.
func (t *Tenure) DescribeFounding(n *overlay.Neighbor, m *wire.Standing) {
	if m.Apart = t.founding.apart; n.Joining {
		m.Stranded = wire.SpanOf(t.founding.strandedFor(t))
	}
}

// HeldBySeed reports whether such word, its own or another's, keeps this gateway from founding a fleet.
func (t *Tenure) HeldBySeed() bool {
	return !t.Self.Joined && !t.Table.Anchored() && t.Self.Now < t.founding.strandedUntil && t.Contacts.Knocks.Novice() && !t.Contacts.Knocks.MayBeFirst()
}

// ReviewApart notes whether this gateway's fleet was founded without one of its seeds, behind which the real one may run.
// Only a gateway that has such a seed itself says so, and so the word ends when the seeds answer.
func (t *Tenure) ReviewApart(counted bool) {
	f := &t.founding
	apart := !counted && t.Self.Joined && (!f.metFleet || f.heardApart) && t.Contacts.Knocks.AnySeedSilent()
	if apart != f.apart && len(t.Table.Neighbors) < safety.SiteSize {
		t.Detector.TellAll(func(*overlay.Neighbor) bool { return true })
	}
	f.apart = apart
}

// FoundedApart reports whether this gateway or a neighbor says so.
func (t *Tenure) FoundedApart() bool {
	return t.founding.apart || slices.ContainsFunc(t.Table.Neighbors, func(n *overlay.Neighbor) bool { return n.Apart })
}
