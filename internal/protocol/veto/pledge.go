package veto

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxOwed has room for the neighbor on each side, and for the one that takes its place.
const maxOwed = 4

// debt is a pledged mayday that a gateway is owed until a time.
type debt struct {
	to    wire.Pointer
	until base.Time
}

// keepPledges sends a mayday through the distant neighbors while this gateway misses one to which it has pledged that.
// It goes on for a while after it has given that one up, whose own trial may have begun later.
func (v *Vetoes) keepPledges() {
	now := v.Self.Now
	v.owed = slices.DeleteFunc(v.owed, func(d debt) bool { return d.until <= now || d.until > now+safety.Verdict })
	for _, side := range base.BothSides {
		n := v.Table.Adjacent(side)
		if n == nil || !v.Detector.Own.Pledged(n) {
			continue
		}
		switch dueAt := n.HeardAt() + safety.MaydayAfter; {
		case n.PresumedDead():
			v.owe(debt{n.Pointer, now + safety.Verdict})
		case now >= dueAt || n.Challenge().Tries >= base.BriefTries:
			v.owe(debt{n.Pointer, now})
		default:
			v.Self.RepairBy(dueAt)
		}
	}
	if len(v.owed) == 0 || v.Detector.Own.Deaf() {
		return // those that it has sent last until a distant way has reached it
	}
	if (now - v.pledgeKeptAt).Abs() >= safety.MaydayEvery {
		v.pledgeKeptAt = now
		v.sendPledged()
	}
	v.Self.RepairBy(v.pledgeKeptAt + safety.MaydayEvery)
}

func (v *Vetoes) owe(d debt) {
	v.owed = slices.DeleteFunc(v.owed, func(old debt) bool { return old.to == d.to })
	v.owed = append(v.owed[max(len(v.owed)+1-maxOwed, 0):], d)
}

func (v *Vetoes) sendPledged() {
	word := only(v.Self.ID)
	word.Untried = true // it may leave before anybody misses this gateway
	for _, d := range v.owed {
		word.Owed = append(word.Owed, d.to)
	}
	for _, n := range v.Table.Neighbors {
		if detector.Distant(n) {
			v.post(n.Address, word)
		}
	}
}

// deliver hands a pledged mayday to those who wait for it, since narrow links may keep it from spreading that far.
// The next hop does so too, in case the distant gateway is blocked from them.
func (v *Vetoes) deliver(m *wire.Veto) {
	word := *m
	word.Hops, word.Owed = min(m.Hops, maxHops)+1, nil
	for _, to := range m.Owed[:min(len(m.Owed), maxOwed)] {
		if to.ID != v.Self.ID && base.Usable(to.Address) {
			v.post(to.Address, &word)
		}
	}
	if m.Hops > 0 {
		m.Owed = m.Owed[:0]
	}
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
