package veto

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// It takes splitPairs, with no gateway in two, to tell a divided fleet from one or two blocked gateways.
	splitPairs = 3
	// slowDelay is a round trip that leaves no time to wait for a second complaint.
	slowDelay = 600 * time.Millisecond
)

// bridge is what a gateway knows of its own part between others that do not hear each other.
type bridge struct {
	// swampedUntil: more is asked of its link or budget than that carries.
	swampedUntil base.Time
	// apartUntil: it holds a veto on one that should be its neighbor.
	apartUntil base.Time
	// From bridgingSince to bridgingUntil, the fleet around it is divided and it hears both sides.
	bridgingSince, bridgingUntil base.Time
}

// reviewLoad notes whether this gateway is swamped. A narrow link that has never been measured shows only in that many echoes are lost.
func (v *Vetoes) reviewLoad() {
	full := v.Pacer.Flooded() || v.Pacer.Slowed() && v.Pacer.State() > pacer.Clear || v.Detector.Own.Strained()
	if full || v.drowning() {
		v.swampedUntil = v.Self.Now + 2*safety.VetoEvery
	}
}

// drowning reports whether most neighbors leave its tries unanswered, though it hears several of those, which others miss too.
// The end of its own fade looks the same.
func (v *Vetoes) drowning() bool {
	heard := 0
	for _, d := range v.disputes {
		if n := v.Table.Neighbors.Find(d.id); n != nil && n.Missing(v.Self.Now) && d.accused && v.Self.Now-d.heardAt < leastGrace {
			heard++
		}
	}
	return heard >= 2 && !v.Pacer.FadedWithin(safety.LongestFade) && 3*v.missing() >= 2*len(v.Table.Neighbors)
}

// swamped reports whether this gateway cannot try all its neighbors in time, so that their silence here shows little.
func (v *Vetoes) swamped() bool { return v.Self.Now < v.swampedUntil }

// weak reports whether word to and from this gateway is so late that it must act on the first complaint.
func (v *Vetoes) weak() bool { return v.swamped() || v.Detector.Own.Delay() >= slowDelay }

// isHeard reports whether a neighbor that others miss is known to run.
func (v *Vetoes) isHeard(d *dispute, n *overlay.Neighbor) bool { return d.upheld && v.hears(d, n) }

// isBlocked reports whether that has lasted, and this gateway has held the neighbor throughout. After a heal it has not.
func (v *Vetoes) isBlocked(d *dispute, n *overlay.Neighbor) bool {
	return d.proved && d.accused && n.HeldSince < d.openedAt-safety.VetoLasts && v.hears(d, n)
}

// mayRun reports whether it may be running. A weak gateway must assume so until it has tried that one.
func (v *Vetoes) mayRun(d *dispute, n *overlay.Neighbor) bool {
	return v.isHeard(d, n) || v.weak() && d.accused && (!n.Doubted() || v.swamped())
}

// pairs counts the fresh disputes that pass a test, with no gateway in two.
func (v *Vetoes) pairs(passes func(*dispute, *overlay.Neighbor) bool) int {
	var paired []skipplus.ID
	for i := range v.disputes {
		d := &v.disputes[i]
		fresh := v.Self.Now-d.at < safety.VetoLasts && !slices.Contains(paired, d.id) && !slices.Contains(paired, d.by.ID)
		if fresh && passes(d, v.Table.Neighbors.Find(d.id)) {
			paired = append(paired, d.id, d.by.ID)
		}
	}
	return len(paired) / 2
}

// reviewSides notes whether this gateway is a bridge.
func (v *Vetoes) reviewSides() {
	// A swamped bridge loses the complaints that would show that it still is one.
	stillOne := v.Bridging() && v.swamped() && slices.ContainsFunc(v.disputes, func(d dispute) bool { return d.proved })
	if v.pairs(v.mayRun) < splitPairs && !v.drowning() && !stillOne {
		return
	}
	now := v.Self.Now
	if !v.Bridging() {
		v.bridgingSince = now
	}
	// The longer the sides have been apart, the longer they take to mend.
	v.bridgingUntil = now + min(safety.VetoEvery+max(now-v.bridgingSince, 0)/2, safety.VetoLasts)
}

// Bridging reports whether this gateway hears two sides that do not hear each other. Each may have given the other up.
func (v *Vetoes) Bridging() bool { return v.Self.Now < v.bridgingUntil }

// Contradicts reports whether a report leaves out a gateway that a neighbor's view still lists, where the sender may reach neither.
// That is so if the neighbor is in dispute, or if this gateway is itself apart from some that run.
func (v *Vetoes) Contradicts(m *wire.Report) bool {
	apart := v.Self.Now < v.apartUntil
	if !apart && len(v.disputes) == 0 {
		return false
	}
	hints := &v.Table.Hints
	for _, h := range hints.Entries[hints.Search(m.Range.From):] {
		if h.ID > m.Range.To {
			break
		}
		if slices.ContainsFunc(m.Living, func(p wire.Pointer) bool { return p.ID == h.ID }) {
			continue
		}
		if slices.ContainsFunc(v.Table.Neighbors, func(n *overlay.Neighbor) bool { return n.Slot == h.Holder && v.stillLists(n, apart) }) {
			return true
		}
	}
	return false
}

// stillLists reports whether a neighbor's view outranks a denial.
func (v *Vetoes) stillLists(n *overlay.Neighbor, apart bool) bool {
	d := v.disputeOver(n.ID)
	return apart && !n.Doubted() || d != nil && v.mayRun(d, n)
}

// Overrules reports whether this gateway knows better than another's verdict on a neighbor, or cannot check it.
func (v *Vetoes) Overrules(id skipplus.ID) bool {
	d := v.disputeOver(id)
	return v.Names(id) || d != nil && (v.Self.Now-d.heardAt < safety.Fade || v.swamped() && v.Bridging())
}
