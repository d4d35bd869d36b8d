package veto

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// keepPledges sends a mayday through the distant neighbors while this gateway misses one to which it has pledged that.
// It goes on after it has given that one up, until a call could have come back.
func (v *Vetoes) keepPledges() {
	now, due := v.Self.Now, false
	for _, side := range base.BothSides {
		n := v.Table.Adjacent(side)
		if n == nil || !v.Detector.Own.Pledged(n) {
			continue
		}
		switch dueAt := n.HeardAt() + safety.MaydayAfter; {
		case n.PresumedDead():
			v.forsakenAt = now
		case now >= dueAt || n.Challenge().Tries >= base.BriefTries:
			due = true
		default:
			v.Self.RepairBy(dueAt)
		}
	}
	if !due && (now-v.forsakenAt).Abs() >= safety.Verdict {
		return
	}
	if (now - v.pledgeKeptAt).Abs() >= safety.MaydayEvery {
		word := only(v.Self.ID)
		v.pledgeKeptAt, word.Untried = now, true // it may leave before anybody misses this gateway
		for _, n := range v.Table.Neighbors {
			if detector.Distant(n) {
				v.post(n.Address, word)
			}
		}
	}
	v.Self.RepairBy(v.pledgeKeptAt + safety.MaydayEvery)
}

// stayTrial keeps a brief trial from ending under a veto. One that is newer than the silence leaves only the full trial, so no renewal need arrive.
func (v *Vetoes) stayTrial(m *wire.Veto, named wire.Named) {
	n := v.Table.Neighbors.Find(named.ID)
	if n == nil || m.Awaited {
		return
	}
	heardAt, until := v.spanOf(m, named)
	if !m.Bridged && v.isNews(n.ID, heardAt-leastGrace) {
		until += safety.LongestVeto
	}
	n.Vetoed(until)
}

// awaitsItself reports whether this gateway's own trial of another allows for a distant witness, so that it need not hold a veto for that.
// One that has a pledge holds it all the same. It may have missed the mayday, so its brief verdict counts only where a second has had none.
func (v *Vetoes) awaitsItself(id skipplus.ID) bool {
	if n := v.Table.Neighbors.Find(id); n != nil {
		return n.Slowest() >= distant && !n.Pledged()
	}
	l := v.find(id)
	return l != nil && l.awaited
}
