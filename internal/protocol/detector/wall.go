package detector

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

const (
	// wallLoad of the budget, spent on relaying across blocks, leaves too little for all who need it.
	wallLoad = 0.25
	// It takes so many pairs, with no gateway in two, to tell a wall from one or two blocked gateways.
	// Accusations come before any relay is set up, but also by chance.
	relayedPairs, accusedPairs, unheededPairs = 3, 5, 4
	// All within wallNear hops of a bridge are told. From there up to wallReach, only those who have lost a neighbor pass the word on.
	wallNear, wallReach = 3, 8
)

// Wall is word that a whole district is blocked, but for a few bridges that cannot carry all that is asked of them.
// A verdict rests on helpers that would have reached the suspect. Here they cannot, so it shows no death.
type Wall struct {
	parts
	// bridged counts what this gateway relays across blocks.
	bridged base.Rate
	// relayed are the pairs that it has lately done that for, and accused the accusers and suspects that it has heard both of.
	relayed, accused pairs
	// unheeded are those whose accuser went on after one of these answers.
	unheeded pairs
	answers  answers
	// The word last came at heardAt, from so many hops off a bridge. It has stood since began, and was last passed on at toldAt.
	heardAt       [wallReach + 1]base.Time
	began, toldAt base.Time
	// lostAt is when a neighbor was last presumed dead.
	lostAt base.Time
}

func newWall(shared parts) Wall {
	w := Wall{parts: shared, began: base.LongAgo, toldAt: base.LongAgo, lostAt: base.LongAgo}
	for hops := range w.heardAt {
		w.heardAt[hops] = base.LongAgo
	}
	return w
}

// pairs of gateways have been seen since a time. No gateway is in two.
type pairs struct {
	members []netip.AddrPort
	since   base.Time
}

// add reports whether there are enough within a period.
func (p *pairs) add(a, b netip.AddrPort, now, period base.Time, enough int) bool {
	if (now - p.since).Abs() > period {
		p.members, p.since = nil, now
	}
	if len(p.members) < 2*enough && !slices.Contains(p.members, a) && !slices.Contains(p.members, b) {
		p.members = append(p.members, a, b)
	}
	return len(p.members) >= 2*enough
}

// OnBridged notes a datagram that is passed on between two gateways whose direct way has failed. A crowd that is joining is only busy.
func (w *Wall) OnBridged(from, to netip.AddrPort) {
	now := w.self.Now
	w.bridged.Add(now, 1)
	if w.relayed.add(from, to, now, safety.WallEvery, relayedPairs) && w.self.Joined && w.bridged.Share(now, w.pacer.Takes(1)) > wallLoad {
		w.hear(0)
	}
}

// onRefuted notes that this gateway hears both an accuser and its suspect.
func (w *Wall) onRefuted(n *overlay.Neighbor, accuser netip.AddrPort) {
	w.answers.add(accusation{n.ID, accuser}, w.self.Now)
	if w.calm() && w.accused.add(accuser, n.Address, w.self.Now, safety.LongestFade, accusedPairs) {
		w.hear(0)
	}
}

// onAccused notes an accusation. If several outlast their answers, those are not getting through, or lead to no relay.
func (w *Wall) onAccused(n *overlay.Neighbor, accuser netip.AddrPort) {
	again := !n.Doubted() && w.answers.unheeded(accusation{n.ID, accuser}, w.self.Now)
	if again && !w.busy() && w.unheeded.add(accuser, n.Address, w.self.Now, safety.WallEvery, unheededPairs) {
		w.hear(0)
	}
}

// calm reports whether only a block would get the living accused.
func (w *Wall) calm() bool { return !w.busy() && !w.pacer.Lossy() && w.Ways().slowestLink() == 0 }

// busy reports a join or a want of CPU nearby, either of which can keep answers waiting for long.
func (w *Wall) busy() bool {
	return !w.self.Joined || w.self.Lag != 0 || slices.ContainsFunc(w.table.Neighbors, func(n *overlay.Neighbor) bool { return n.Lagging() || n.Joining })
}

// hear takes in the word, and passes it on if that is due.
func (w *Wall) hear(hops uint8) {
	now, told := w.self.Now, w.word()
	if hops > wallReach || w.nearer(hops, safety.WallEchoes) {
		return // its own word, come back, must not make it last longer
	}
	if !w.nearer(wallReach+1, safety.WallLasts+safety.WallBefore) {
		w.began = now
	}
	w.heardAt[hops] = now
	if word := w.word(); word > 0 && (told == 0 || word < told || (now-w.toldAt).Abs() >= safety.WallEvery) {
		w.toldAt = now
		w.tell(now, func(n *overlay.Neighbor) bool { return !n.Doubted() })
	}
}

func (w *Wall) within(hops int, period base.Time) bool {
	return w.heardAt[hops] <= w.self.Now && w.self.Now < w.heardAt[hops]+period
}

// word returns how many hops a neighbor lies from a bridge, or zero if it is not told.
func (w *Wall) word() uint8 {
	w.audit() // junk must not come due, and be passed on
	for hops := range wallReach {
		if w.within(hops, safety.WallEvery/2) && (hops < wallNear || w.Explains(w.lostAt)) {
			return uint8(hops) + 1
		}
	}
	return 0
}

// nearer reports whether the word has come within a period by fewer than so many hops.
func (w *Wall) nearer(than uint8, period base.Time) bool {
	for hops := range int(than) {
		if w.within(hops, period) {
			return true
		}
	}
	return false
}

// Stands reports whether there is a wall within reach of the word.
func (w *Wall) Stands() bool { return w.nearer(wallReach+1, safety.WallLasts) }

// Bridging reports whether this gateway is one of the bridges.
func (w *Wall) Bridging() bool { return w.within(0, safety.WallLasts) }

// Explains reports whether a gateway that was lost at a time may only be behind the wall.
func (w *Wall) Explains(lostAt base.Time) bool {
	return w.Stands() && lostAt > w.began-safety.WallBefore
}

func (w *Wall) audit() {
	if w.lostAt > w.self.Now {
		w.lostAt = base.LongAgo
	}
	for hops, at := range w.heardAt {
		if at > w.self.Now {
			w.heardAt[hops] = base.LongAgo // junk, which would hold up every denial nearby
		}
	}
}
