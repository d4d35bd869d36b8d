package gateway

import (
"fernmoor.example/fernmoor/internal/protocol/gauge"
	"iter"
	"math/bits"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// side is a direction on the line.
type side uint8

const (
	left side = iota
	right
)

var bothSides = [...]side{left, right}

func sideOf(from, id skipplus.ID) side {
	if id < from {
		return left
	}
	return right
}

// step is the change of index that moves outward on this side of a sorted slice.
func (s side) step() int { return int(s)*2 - 1 }

// neighbor is a member of the stable set.
type neighbor struct {
	wire.Pointer
	bits skipplus.Bits
	// slot marks its view's entries in the hint index.
	slot uint16

	// boot and counter are those of its newest Sync. Anything older is a replay.
	boot    uint64
	counter uint32
	// heardCounter is that of its newest datagram of any kind, while it is doubted.
	heardCounter uint32
	// echo is its nonce, until answered.
	echo uint32

	challenge challenge
	probeAt   Time
	addedAt   Time
	heardAt   Time
	roundTrip Time
	// slack is how long it says that its budget may hold an echo back.
	slack Time
	lag gauge.Edge
	// floodedAt is when it last said that its link was full, or was heard while it did not answer.
	floodedAt Time
	// shunnedUntil keeps queries from it while a probe is out, after a sign that it may be gone.
	shunnedUntil Time
	// unrest counts the probes since the edge was last in order, for backoff.
	unrest uint8
	// confirmed: it has echoed since this gateway last stalled.
	confirmed bool
	doubted   bool
	// presumedDead: its place is being filled, though only a verdict removes it.
	presumedDead bool

	// mutual: it holds this gateway too. welcome: it does, or is about to.
	mutual, welcome bool
	// joining: it has said that it is not acknowledged yet.
	joining bool
	// viewDigest is that of its view as held here.
	viewDigest               uint32
	viewCurrent, viewDamaged bool

	// told is the view that it was last sent, or nil. tellAt is when to send it a Sync, if no probe comes first.
	told   *view
	tellAt Time
}

// inOrder reports whether nothing about this edge is left to repair.
func (n *neighbor) inOrder() bool { return n.confirmed && n.mutual && n.viewCurrent && !n.doubted }

// echoTakes is how long an echo of its own may take.
func (n *neighbor) echoTakes() Time { return n.roundTrip + n.slack }

// selectedBy moves a walk past a neighbor, and reports whether SKIP+ selects it. One presumed dead keeps nobody out.
func (n *neighbor) selectedBy(walk *skipplus.Walk) bool {
	if n.presumedDead {
		return walk.Wants(n.bits)
	}
	return walk.Pass(n.bits)
}

// neighborSet is sorted by id, and holds no id twice.
type neighborSet []*neighbor

// search counts instead of bisecting. Its loads do not wait for one another, so their cache misses overlap.
func (s neighborSet) search(id skipplus.ID) (int, bool) {
	below := 0
	for _, n := range s {
		below += oneIfBelow(n.ID, id)
	}
	return below, below < len(s) && s[below].ID == id
}

// oneIfBelow has no branch, on which the processor would have to guess and wait.
func oneIfBelow(a, b skipplus.ID) int {
	_, borrow := bits.Sub64(uint64(a), uint64(b), 0)
	return int(borrow)
}

func (s neighborSet) find(id skipplus.ID) *neighbor {
	if i, found := s.search(id); found {
		return s[i]
	}
	return nil
}

// at returns the neighbor with this very id and address.
func (s neighborSet) at(pointer wire.Pointer) *neighbor {
	if n := s.find(pointer.ID); n != nil && n.Address == pointer.Address {
		return n
	}
	return nil
}

// beside returns the index of the nearest neighbor on one side of an id. It may lie off either end.
func (s neighborSet) beside(id skipplus.ID, side side) int {
	i, found := s.search(id)
	if side == left {
		return i - 1
	}
	if found {
		i++
	}
	return i
}

// outward yields the neighbors on one side of an id, nearest first.
func (s neighborSet) outward(id skipplus.ID, side side) iter.Seq[*neighbor] {
	return func(yield func(*neighbor) bool) {
		for i := s.beside(id, side); i >= 0 && i < len(s); i += side.step() {
			if !yield(s[i]) {
				return
			}
		}
	}
}

func (s neighborSet) presumedLiving() []wire.Pointer {
	pointers := make([]wire.Pointer, 0, len(s))
	for _, n := range s {
		if !n.presumedDead {
			pointers = append(pointers, n.Pointer)
		}
	}
	return pointers
}

// adjacent returns the nearest neighbor on one side, or nil.
func (g *Gateway) adjacent(side side) *neighbor {
	for n := range g.neighbors.outward(g.id, side) {
		return n
	}
	return nil
}

// addNeighbor puts a wanted pointer into the stable set. Those that it displaces become held leads.
func (g *Gateway) addNeighbor(pointer wire.Pointer, bits skipplus.Bits) *neighbor {
	n := &neighbor{Pointer: pointer, bits: bits, slot: g.freeSlot(), addedAt: g.now, probeAt: g.now, tellAt: g.now, floodedAt: longAgo}
	i, _ := g.neighbors.search(pointer.ID)
	g.neighbors = slices.Insert(g.neighbors, i, n)
	g.neighborsChanged(EventNeighborAdded, n)
	g.shareShields(n)
	g.displace(sideOf(g.id, pointer.ID))
	return n
}

// displace moves the neighbors that SKIP+ no longer selects into the lead table, to be handed off.
func (g *Gateway) displace(side side) {
	walk := skipplus.NewWalk(g.bits)
	var displaced []*neighbor
	for n := range g.neighbors.outward(g.id, side) {
		if !n.selectedBy(&walk) {
			displaced = append(displaced, n)
		}
	}
	for _, n := range displaced {
		g.removeNeighbor(n)
		// It is told, along with who took its place.
		l := g.insertLead(n.Pointer, held)
		l.echo, l.owedReply, l.alive = n.echo, n.mutual || n.echo != 0, n.confirmed && !n.doubted
	}
}

func (g *Gateway) removeNeighbor(n *neighbor) {
	g.neighbors = slices.DeleteFunc(g.neighbors, func(other *neighbor) bool { return other == n })
	g.forgetView(n)
	g.neighborsChanged(EventNeighborRemoved, n)
}

// loseNeighbor removes a neighbor that is gone, and looks for others to fill in.
func (g *Gateway) loseNeighbor(n *neighbor) {
	g.presumeDead(n)
	g.removeNeighbor(n)
}

func (g *Gateway) neighborsChanged(kind EventKind, n *neighbor) {
	g.counters.NeighborChanges++
	if !n.presumedDead {
		g.view = nil
	}
	g.leads.changed = true
	g.gaps.calmSince = never
	g.repairSoon()
	g.driver.Notice(Event{Kind: kind, Peer: n.Pointer})
}

// freeSlot returns the lowest slot not in use, so that slots can index a short slice.
func (g *Gateway) freeSlot() uint16 {
	used := make([]bool, len(g.neighbors)+1)
	for _, n := range g.neighbors {
		if int(n.slot) < len(used) {
			used[n.slot] = true
		}
	}
	return uint16(slices.Index(used, false))
}
