package tenure

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// reviewStranded spreads word of a gateway that has reached none of its seeds. The fleet that it was sent to may run
// behind a block, and a second one would deny its members, and be denied by them, with nothing to show for it on either side.
func (t *Tenure) reviewStranded() {
	f, now := &t.founding, t.Self.Now
	f.beganAt, f.strandedUntil = min(f.beganAt, now), min(f.strandedUntil, now+safety.StrandedLasts)
	if t.Contacts.Knocks.Stranded() && now >= f.beganAt+safety.StrandedAfter {
		f.strandedUntil = now + safety.StrandedLasts
	}
	if t.strandedFor() > 0 && (f.strandedUntil-f.strandedTold).Abs() >= safety.StrandedEvery {
		f.strandedTold = f.strandedUntil
		for _, n := range t.Table.Neighbors {
			t.Detector.Probe(n)
		}
	}
}

// strandedFor is how long the neighbors are told to wait for that.
func (t *Tenure) strandedFor() base.Time {
	if t.Self.Joined || t.Table.Anchored() {
		return 0
	}
	return max(t.founding.strandedUntil-t.Self.Now-safety.StrandedToll, 0)
}

// DescribeFounding fills in what a neighbor is told of that.
func (t *Tenure) DescribeFounding(n *overlay.Neighbor, m *wire.Standing) {
	if n.Joining {
		m.Stranded = wire.SpanOf(t.strandedFor())
	}
}

// HeldBySeed reports whether such word, its own or another's, keeps this gateway from founding a fleet.
func (t *Tenure) HeldBySeed() bool {
	return !t.Self.Joined && !t.Table.Anchored() && t.Self.Now < t.founding.strandedUntil && t.Contacts.Knocks.Novice() && !t.Contacts.Knocks.MayBeFirst()
}
