package watch

import (
	"maps"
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
	// Over a quickWay a neighbor is in doubt before its silence is long.
	quickWay = 500 * time.Millisecond
)

// silence is that of the adjacent neighbor on one side. The zero value is none.
type silence struct {
	id skipplus.ID
	// since is its first try that had no answer, with nothing heard after it.
	since, endedAt base.Time
	// proved: this gateway's link worked before it grew long, so it is not this one's own.
	proved bool
}

// heardRun is when the adjacent neighbor on one side was last heard, and in which run.
type heardRun struct {
	id   skipplus.ID
	boot uint64
	at   base.Time
}

// lateBy is how much later a watcher hears of a neighbor's death than it would on good links.
// Its last word was on the way for half a round trip, and so is the news. A slow one is also probed less often.
func lateBy(n *overlay.Neighbor) base.Time {
	return n.RoundTrip() + max(n.Slack()-base.AdjacentEvery, 0)
}

// followRestart notes a long silence that has ended with a new run. On a slow link that can come before any doubt.
func (p *Publisher) followRestart(side base.Side) {
	n, last := p.Table.Adjacent(side), p.heard[side]
	if n == nil {
		p.heard[side] = heardRun{}
		return
	}
	p.heard[side] = heardRun{n.ID, n.Boot, n.HeardAt()}
	if n.ID == last.id && last.boot != 0 && n.Boot != last.boot && p.Self.Now-last.at >= LongSilence && lateBy(n) > quickWay {
		p.longSilence[side] = silence{id: n.ID, since: last.at, endedAt: p.Self.Now}
	}
}

// followSilences comes before each round of news.
func (p *Publisher) followSilences() {
	for _, side := range base.BothSides {
		p.followRestart(side)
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

// takeSilence takes in what a member says of one at its side.
func (w *Watcher) takeSilence(id skipplus.ID, side base.Side, before, now sight) {
	switch {
	case now.missed == 0:
	case now.doubted:
		w.doubts = w.doubts.withWord(id, w.Self.Now-now.missed.Duration(), w.Self.Now)
	default:
		_, restarted := w.restarts[id]
		if !restarted && (before.doubted || before.missed != now.missed) {
			w.noteLongSilence(id, now.missed.Duration())
		}
		w.shareSilence(id, side)
	}
}

// restart is a member's that had no verdict or goodbye.
type restart struct {
	foundAt base.Time
	// long: the clients know that it may have ended a long silence.
	long bool
}

// shareSilence follows word of a long one. Those in a row from there that have just restarted may have had it too, and had nobody beside them to tell.
func (w *Watcher) shareSilence(id skipplus.ID, side base.Side) {
	near := w.members.around(skipplus.Only(id), pageSize)
	for i, _ := near.search(id); i >= 0 && i < len(near); i += side.Step() {
		m := near[i]
		r, restarted := w.restarts[m.ID]
		if !restarted && m.settled() {
			return
		}
		if restarted && !r.long {
			w.restarts[m.ID] = restart{r.foundAt, true}
			w.noteLongSilence(m.ID, w.Self.Now-r.foundAt+LostAfter)
		}
	}
}

func (w *Watcher) auditRestarts() {
	maps.DeleteFunc(w.restarts, func(_ skipplus.ID, r restart) bool { return (w.Self.Now - r.foundAt).Abs() > silenceToldFor })
	if len(w.restarts) == 0 {
		w.restarts = nil // A map keeps its largest size.
	}
}

// longInDoubt reports whether a member may have had one. Doubt begins about a probe after a death.
func (w *Watcher) longInDoubt(m *member) bool {
	return w.Self.Now-w.doubts.missedAt(m.ID, w.Self.Now)+base.AdjacentEvery >= LongSilence
}

// noteEndOfDoubt follows the answer of a member that is no suspect. Those beside it say nothing if they have had their verdict, or were dead too.
func (w *Watcher) noteEndOfDoubt(m *member, run uint32) {
	askedInVain := m.owed && !m.inBulk && m.question.Tries > 1
	unanswered := askedInVain && w.Self.Now-m.question.FirstAt-m.roundTrip+base.AdjacentEvery >= LongSilence
	long := unanswered || run != m.run && w.longInDoubt(m)
	if long {
		w.noteLongSilence(m.ID, LostAfter)
	}
	if run != m.run {
		if w.restarts == nil {
			w.restarts = map[skipplus.ID]restart{}
		}
		w.restarts[m.ID] = restart{w.Self.Now, long}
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
