package watch

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// On poor links a long silence can end before its verdict, and even before a watcher has a suspect.
// The gateways beside the silent one have missed it from the start, so they say afterwards how long that lasted.

const (
	// LongSilence is longer than a verdict takes on good links, where it would have been an outage.
	LongSilence = 5 * time.Second
	// silenceToldFor covers the rounds of the news that it has ended.
	silenceToldFor = 25 * time.Second
)

// silence is that of the adjacent neighbor on one side. The zero value is none.
type silence struct {
	id skipplus.ID
	// since is its first try that had no answer, with nothing heard after it.
	since, endedAt base.Time
	// proved: this gateway's link worked before it grew long, so it is not this one's own.
	proved bool
}

// followSilences comes before each round of news.
func (p *Publisher) followSilences() {
	for _, side := range base.BothSides {
		s := &p.silent[side]
		if s.since != 0 {
			n := p.Table.Neighbors.Find(s.id)
			if n != nil && isSilent(n) && n.HeardAt() <= s.since {
				s.proved = s.proved || p.Self.Now-s.since < LongSilence && p.Detector.Own.LinkWorkedSince(s.since)
				continue
			}
			// One that has left the table has had its verdict.
			if s.endedAt = p.Self.Now; n != nil && s.proved && s.endedAt-s.since >= LongSilence {
				p.longSilence[side] = *s
			}
			*s = silence{}
		}
		if n := p.Table.Adjacent(side); n != nil && isSilent(n) {
			*s = silence{id: n.ID, since: max(n.Challenge().FirstAt, n.HeardAt())}
		}
	}
}

// isSilent is false for one that is only blocked from here.
func isSilent(n *overlay.Neighbor) bool { return n.Doubted() && n.Probing() && !n.Helper().IsValid() }

// missed returns the length of a long silence that has just ended, or zero.
func (p *Publisher) missed(side base.Side, id skipplus.ID) wire.Span {
	s := p.longSilence[side]
	if s.id != id || (p.Self.Now-s.endedAt).Abs() > silenceToldFor {
		return 0
	}
	return wire.SpanOf(s.endedAt - s.since)
}

// tellSilence tells a client if what a gateway says of the member beside it is new word of one.
func (w *Watcher) tellSilence(id skipplus.ID, before, now sight) {
	if now.missed == 0 || now.doubted || !before.doubted && before.missed == now.missed {
		return
	}
	w.noteLongSilence(id, now.missed.Duration())
}

// longInDoubt reports whether a member may have had one. Doubt begins about a probe after a death.
func (w *Watcher) longInDoubt(m *member) bool {
	return w.Self.Now-w.doubts.since(m.ID, w.Self.Now)+base.AdjacentEvery >= LongSilence
}

// noteEndOfDoubt follows the answer of a member that is no suspect. Those beside it say nothing if they have had their verdict, or were dead too.
func (w *Watcher) noteEndOfDoubt(m *member, run uint32) {
	askedInVain := m.owed && !m.inBulk && m.question.Tries > 1
	unanswered := askedInVain && w.Self.Now-m.question.FirstAt-m.roundTrip+base.AdjacentEvery >= LongSilence
	restarted := run != m.run && w.longInDoubt(m)
	if unanswered || restarted {
		w.noteLongSilence(m.ID, LostAfter)
	}
}

func (w *Watcher) noteLongSilence(id skipplus.ID, lasted base.Time) {
	for _, c := range w.clients {
		if c.silent != nil && c.ranges.contains(id) {
			c.silent(id, lasted)
			return
		}
	}
}
