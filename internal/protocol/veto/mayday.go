package veto

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// mayday has a gateway whose neighbors are nearly all silent ask the rest for a veto on its own id.
// That word crosses a slow link twice, where the answer to a call crosses it four times.
func (v *Vetoes) mayday() {
	beset := v.Detector.Doubting() && 4*v.missing() >= 3*len(v.Table.Neighbors)
	if !v.Self.Joined || !beset && !v.hangsOnLaggard() {
		return
	}
	var ways []*overlay.Neighbor
	for _, n := range v.Table.Neighbors {
		if beset && !n.Doubted() || v.isLateWay(n) {
			ways = append(ways, n)
		}
	}
	if len(ways) == 0 || len(ways) > fewTold {
		return
	}
	if (v.Self.Now - v.maydayAt).Abs() >= safety.VetoEvery/2 {
		v.maydayAt = v.Self.Now
		for _, way := range ways {
			// Several quick ways answer calls in time. And if this gateway is deaf, it has only yet to miss them.
			sole := len(ways) == 1 && v.Self.Now-way.EchoedAt() < leastGrace/2
			if v.isLateWay(way) && v.Pacer.MaySend(v.Self.Now, pacer.Echoes) {
				v.sendDirectly(way.Address, only(v.Self.ID))
			} else if sole || way.Slowed || v.Pacer.Slowed() || way.EchoTakes() > leastGrace/3 {
				v.post(way.Address, only(v.Self.ID))
			}
		}
	}
	v.Self.RepairBy(v.maydayAt + safety.VetoEvery/2)
}

// isLateWay reports whether a neighbor is heard directly, but too short of CPU to answer in time. Nobody else lodges a veto where lag explains the silence.
func (v *Vetoes) isLateWay(n *overlay.Neighbor) bool {
	return n.Lagging() && !v.Self.Lagging() && v.Self.Now-n.HeardAt() < safety.LongestVeto
}

// hangsOnLaggard reports whether such ways are all that this gateway has left.
func (v *Vetoes) hangsOnLaggard() bool {
	other := func(n *overlay.Neighbor) bool { return !n.Doubted() && !n.Lagging() && !v.Port.Relays(n.Address) }
	return !slices.ContainsFunc(v.Table.Neighbors, other) && (len(v.leases) >= splitPairs || v.CutOff())
}

// hurryVeto lodges one for a neighbor that has just been heard, with a few others and at once. A gateway that lags would spend its turn on the accusers.
func (v *Vetoes) hurryVeto(id skipplus.ID) {
	if (v.Self.Now - v.hurriedAt).Abs() < safety.VetoEvery/2 {
		return
	}
	v.hurriedAt = v.Self.Now
	for _, n := range v.nextFor(id, v.Self.BitsOf(id), closerKin, id) {
		if v.Pacer.MaySend(v.Self.Now, pacer.Echoes) {
			v.sendDirectly(n.Address, only(id))
		}
	}
}
