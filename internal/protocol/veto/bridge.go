package veto

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// It takes splitPairs, with no gateway in two, to tell a divided fleet from one or two blocked gateways.
	splitPairs = 3
)

// bridge is what a gateway knows of its own part between others that do not hear each other.
type bridge struct {
	// inTouchUntil: it has missed few of its neighbors itself.
	inTouchUntil base.Time
	// From bridgingSince to bridgingUntil, the fleet around it is divided and it hears both sides.
	bridgingSince, bridgingUntil base.Time
	// walled: it has seen in that time that a block is the cause.
	walled bool
}

// isHeard reports whether a neighbor that others miss is known to run.
func (v *Vetoes) isHeard(d *dispute, n *overlay.Neighbor) bool { return d.upheld && v.hears(d, n) }

// isBlocked reports whether a block is the cause. After a fade or a cut, complaints are left over from that, and those who make them have only just answered.
func (v *Vetoes) isBlocked(d *dispute, n *overlay.Neighbor) bool {
	by := v.Table.Neighbors.At(d.by)
	return d.witnessed && (d.proved || d.repeated) && v.isHeard(d, n) && sound(n) && (by == nil || sound(by) && (v.steady(by) || v.swamped()))
}

// steady reports whether a gateway has long been a neighbor, and no suspect.
func (v *Vetoes) steady(n *overlay.Neighbor) bool {
	return !n.Doubted() && v.Self.Now-n.HeldSince > safety.VetoLasts
}

// inTouch reports whether most neighbors are steady, or were before the accusations could fill this gateway's link.
func (v *Vetoes) inTouch() bool {
	if 3*v.count(v.steady) >= 2*len(v.Table.Neighbors) {
		v.inTouchUntil = v.Self.Now + safety.VetoEvery
	}
	return v.Self.Now < v.inTouchUntil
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
	v.walled = v.walled && v.Bridging() || v.pairs(v.isBlocked) >= splitPairs
	// Strangers stop accusing once they have their verdicts, and one side may have a single gateway among the neighbors.
	if v.pairs(v.isHeard) < splitPairs && !v.unpaced() && (!v.Bridging() || v.pairs(v.isBlocked) == 0) {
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

// Lodging reports whether this gateway has lately heard any neighbor that others went on missing.
func (v *Vetoes) Lodging() bool { return (v.Self.Now - v.lodgedAt).Abs() < safety.VetoLasts }

// Contradicts reports whether a report leaves out a gateway that is known here to run behind a block.
// So does one that a neighbor's view still lists, if the sender may reach neither: that neighbor is in dispute, or this gateway is itself apart from some.
func (v *Vetoes) Contradicts(m *wire.Report) bool {
	leftOut := func(id skipplus.ID) bool {
		return m.Range.Contains(id) && !slices.ContainsFunc(m.Living, func(p wire.Pointer) bool { return p.ID == id })
	}
	apart := false
	for i := range v.leases {
		if l := &v.leases[i]; l.apart(v.Self.Now) {
			if apart = true; leftOut(l.id) {
				return true
			}
		}
	}
	if !apart && len(v.disputes) == 0 {
		return false
	}
	hints := &v.Table.Hints
	for _, h := range hints.Entries[hints.Search(m.Range.From):] {
		if h.ID > m.Range.To {
			break
		}
		if leftOut(h.ID) && slices.ContainsFunc(v.Table.Neighbors, func(n *overlay.Neighbor) bool { return n.Slot == h.Holder && v.stillLists(n, apart) }) {
			return true
		}
	}
	return false
}

// stillLists reports whether a neighbor's view outranks a denial.
func (v *Vetoes) stillLists(n *overlay.Neighbor, apart bool) bool {
	d := v.disputeOver(n.ID)
	return apart && !n.Doubted() || d != nil && v.isHeard(d, n)
}

// Overrules reports whether this gateway knows better than another's verdict on a neighbor, or cannot check it.
func (v *Vetoes) Overrules(id skipplus.ID) bool {
	d := v.disputeOver(id)
	return v.Names(id) || d != nil && (v.Self.Now-d.heardAt < safety.Fade || v.swamped() && v.Bridging())
}
