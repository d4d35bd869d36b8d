package tenure

import (
	"iter"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// awaited is a neighbor's trial of a suspect that has left its view. It holds up a denial here, but is no word of life, and so no verdict.
type awaited struct {
	id    skipplus.ID
	until base.Time
}

// Accompany has a Sync name each suspect that has left this gateway's view, and whose trial here may outlast the receiver's wait.
// That one knows nothing of a slow witness, or of later word of the suspect.
func (t *Tenure) Accompany(to *overlay.Neighbor) {
	if !t.Detector.Doubting() || to.Older() {
		return
	}
	// A trial on a slow link began late, and others have told of theirs by then.
	late := t.Pacer.Slowed() || t.Detector.Slack() > 0
	m := wire.Veto{Lasts: wire.SpanOf(safety.LongestVeto), Awaited: true}
	for _, n := range t.Table.Neighbors {
		if !n.PresumedDead() || n == to {
			continue
		}
		if left := n.AwaitedUntil(t.Self.Now, late || n.HasWitness(to.ID)) - t.Self.Now; left > 0 {
			m.Named = append(m.Named, wire.Named{ID: n.ID, Ago: wire.SpanOf(safety.LongestVeto - left)})
		}
	}
	if len(m.Named) > 0 {
		t.Port.Put(&m)
	}
}

// OnAwaited takes that in. A slow witness may be the only way to others of the same hole, whom nobody on this side knew.
// Its word of them needs no call and no fade.
func (t *Tenure) OnAwaited(m *wire.Veto) {
	now := t.Self.Now
	for _, named := range m.Named {
		f, until := t.find(named.ID), now+min(m.Lasts.Duration(), safety.LongestVeto)-named.Ago.Duration()
		if f != nil && f.left {
			continue
		}
		t.await(named.ID, until)
		if t.Table.Neighbors.Find(named.ID) == nil && (f == nil || !f.condemned) {
			t.putOff(until - t.Link().Fade() - t.needs(Recent))
		}
	}
}

func (t *Tenure) await(id skipplus.ID, until base.Time) {
	t.auditAwaited()
	if i := slices.IndexFunc(t.awaited, func(a awaited) bool { return a.id == id }); i >= 0 {
		t.awaited[i].until = max(t.awaited[i].until, until)
		return
	}
	t.awaited = append(t.awaited[max(len(t.awaited)+1-maxFormer, 0):], awaited{id, until})
}

// auditAwaited drops the trials that have ended, and junk.
func (t *Tenure) auditAwaited() {
	now := t.Self.Now
	if t.awaited = slices.DeleteFunc(t.awaited, func(a awaited) bool { return a.until <= now || a.until > now+safety.LongestVeto }); len(t.awaited) == 0 {
		t.awaited = nil
	}
}

// sought yields the ids that are no neighbors, and that this gateway or a neighbor is still trying.
func (t *Tenure) sought() iter.Seq[skipplus.ID] {
	return func(yield func(skipplus.ID) bool) {
		for _, a := range t.awaited {
			if t.Self.Now < a.until && !yield(a.id) {
				return
			}
		}
		t.Detector.Strangers.Sought()(yield)
	}
}
