package veto

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// An awaited veto is no word of life. It stands in for a trial that allows for a distant witness, and so must not outlast one.

// awaitsDistant reports whether the trial of a neighbor here is such a one.
func (v *Vetoes) awaitsDistant(n *overlay.Neighbor) bool {
	return max(n.Slowest(), v.Detector.Own.Delay()) >= distant
}

// hold takes a veto, and returns its lease and its term there.
func (v *Vetoes) hold(id skipplus.ID, until base.Time, m *wire.Veto) (*lease, *term) {
	if !m.Awaited {
		l := v.renew(id, until)
		return l, &l.term
	}
	l, n := v.renew(id, base.LongAgo), v.Table.Neighbors.Find(id)
	switch tried := n != nil && n.Probing() && v.awaitsDistant(n); {
	case n == nil && l.awaited, tried && m.Bridged:
		until = base.LongAgo
	case tried:
		until = min(until, n.Challenge().FirstAt+leastGrace+n.WordTakes())
	}
	l.awaiting.until = max(l.awaiting.until, until)
	return l, &l.awaiting
}

// OnVerdict ends an awaited veto. A whole trial does so for those who have none of their own.
// A brief one does so for the suspect's other neighbors. Its judge may have missed the mayday, and so denies nobody until one of them agrees.
func (v *Vetoes) OnVerdict(m *wire.Verdict) {
	l := v.find(m.ID)
	if l == nil {
		return
	}
	held := v.Table.Neighbors.Find(m.ID) != nil
	if m.Brief && (held || v.hasLost(m.ID)) || !m.Brief && !held && m.Waited.Duration() >= safety.Call(distant) {
		l.awaiting.until, l.awaited = base.LongAgo, true
	}
}
