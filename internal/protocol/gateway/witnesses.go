package gateway

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// storesSince is the first revision in which a gateway says which retirements it has stored.
	storesSince = 2
	// The last maxHeard others are kept as witnesses, each for heardLasts.
	maxHeard, heardLasts = 8, 10 * time.Minute
)

// Witness is another gateway that can be asked what it has stored.
type Witness struct {
	wire.Pointer
	// RoundTrip is zero unless it is a neighbor, and that has been measured.
	RoundTrip time.Duration
	// Housemate says that it runs in this process.
	Neighbor, Housemate bool
	// TellsOfRetirements says that it can answer [InquiryRequest.Store].
	TellsOfRetirements bool
}

// heardWitnesses are gateways of other processes that have been heard lately. They matter where every neighbor is a housemate,
// or too old to tell of its disk. Junk among them only costs a question.
type heardWitnesses [maxHeard]struct {
	wire.Pointer
	at time.Duration
}

func (g *Gateway) isHousemate(id skipplus.ID) bool {
	_, found := slices.BinarySearch(g.config.Housemates, id)
	return found || id == g.self.ID
}

// noteWitness takes in the sender of any datagram.
func (g *Gateway) noteWitness(from *session.Sender) {
	if !g.config.Center || from.Revision < storesSince || g.isHousemate(from.ID) {
		return
	}
	oldest := &g.heard[0]
	for i := range g.heard {
		if g.heard[i].ID == from.ID {
			oldest = &g.heard[i]
			break
		}
		if g.heard[i].at < oldest.at {
			oldest = &g.heard[i]
		}
	}
	oldest.Pointer, oldest.at = from.Pointer, g.self.Now
}

// Witnesses returns the neighbors, and then some others that have been heard lately.
// Those of the highest levels come first. They are the farthest, and so the likeliest to outlast a storm here, or to lie beyond a cut.
func (g *Gateway) Witnesses() (witnesses []Witness) {
	neighbors := slices.Clone(g.table.Neighbors)
	slices.SortStableFunc(neighbors, func(a, b *overlay.Neighbor) int {
		return skipplus.Level(g.self.Bits, b.Bits) - skipplus.Level(g.self.Bits, a.Bits)
	})
	for _, n := range neighbors {
		witnesses = append(witnesses, Witness{
			Pointer: n.Pointer, RoundTrip: n.RoundTrip(), Neighbor: true,
			Housemate: g.isHousemate(n.ID), TellsOfRetirements: n.Revision >= storesSince,
		})
	}
	if len(neighbors) == 0 {
		return nil // It is cut off from those too.
	}
	for _, h := range g.heard {
		listed := slices.ContainsFunc(witnesses, func(w Witness) bool { return w.ID == h.ID })
		if h.Address.IsValid() && g.self.Now-h.at < heardLasts && !listed && !g.isHousemate(h.ID) {
			witnesses = append(witnesses, Witness{Pointer: h.Pointer, TellsOfRetirements: true})
		}
	}
	return witnesses
}

// Outsiders returns some members of other processes, from all over the roster, if every neighbor is a housemate.
func (g *Gateway) Outsiders() (chosen []skipplus.ID) {
	const most = 16
	isOutside := func(n *overlay.Neighbor) bool { return !g.isHousemate(n.ID) }
	if len(g.table.Neighbors) == 0 || slices.ContainsFunc(g.table.Neighbors, isOutside) {
		return nil
	}
	all := slices.DeleteFunc(slices.Collect(g.Roster().Known.Within(skipplus.WholeLine)), g.isHousemate)
	for i := range min(len(all), most) {
		chosen = append(chosen, all[i*len(all)/min(len(all), most)])
	}
	return chosen
}

// IsWholeFleet reports whether this process has all of the fleet: it knows of no gateway beyond it, and waits for no seed.
func (g *Gateway) IsWholeFleet() bool {
	for id := range g.Roster().Known.Within(skipplus.WholeLine) {
		if !g.isHousemate(id) {
			return false
		}
	}
	if slices.ContainsFunc(g.Remembered(), func(p wire.Pointer) bool { return !g.isHousemate(p.ID) }) {
		return false
	}
	settled := g.self.Joined && !g.CutOff()
	founding := g.contacts.Knocks.MayBeFirst() && !g.contacts.Knocks.AnySeedSilent()
	return settled || founding
}
