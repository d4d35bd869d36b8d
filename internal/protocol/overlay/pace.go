package overlay

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Pace is how a gateway's link compares with others. It steers queries, and no answer rests on it.
type Pace uint8

const (
	// Usual is that of most.
	Usual Pace = iota
	// Slow is far longer or narrower, so queries go around it.
	Slow
	// Narrow is also too narrow for a crowd, so only its neighbors call it for a lookup.
	Narrow
)

const (
	// A neighbor is slow from slowCost, if that is slowFactor times what the quickest quarter of them cost.
	slowCost, slowFactor = 500 * time.Millisecond, 2
	// A narrow one takes narrowSending just to send a feeder's calls.
	narrowSending = 400 * time.Millisecond
)

// paced is a gateway of a view that is not Usual.
type paced struct {
	id   skipplus.ID
	pace Pace
}

// reviewPaces judges the neighbors by what they state, and has them all told if any has become slower.
func (t *Table) reviewPaces() {
	costs := make([]base.Time, 0, 64)
	for _, n := range t.Neighbors {
		costs = append(costs, n.Cost())
	}
	slices.Sort(costs)
	news := false
	for _, n := range t.Neighbors {
		before := n.pace
		switch {
		case n.Cost() < max(slowCost, slowFactor*costs[len(costs)/4]):
			n.pace = Usual
		case before != Narrow && n.Cost() < n.RoundTrip()+narrowSending: // a crowd's queue lengthens the round trip
			n.pace = Slow
		default:
			n.pace = Narrow
		}
		news = news || n.pace > before && !n.Lagging() && !t.self.Lagging() // on a full core, telling of one would slow the next
	}
	for _, n := range t.Neighbors {
		if news && n.Welcome() {
			n.TellAt = min(n.TellAt, t.self.Now+t.self.Jitter(base.Soon))
		}
	}
}

// DescribePaces marks those that are not Usual in the view that a neighbor was told.
func (t *Table) DescribePaces(to *Neighbor, m *wire.Standing) {
	for _, n := range t.Neighbors {
		if n.pace == Usual || to.told == nil {
			continue
		}
		mark := wire.MarkAt(slices.Index(to.told.pointers, n.Pointer))
		m.Slow |= mark
		if n.pace == Narrow {
			m.Narrow |= mark
		}
	}
}

// HearPaces takes in the marks on a neighbor's view.
func (t *Table) HearPaces(from *Neighbor, m *wire.Standing) {
	from.paces = from.paces[:0]
	if m.Slow == 0 || !from.ViewCurrent() {
		return
	}
	place := 0
	for i, marks := 0, m.Slow|m.Narrow; i < len(t.Hints.Entries) && marks<<place != 0; i++ {
		h := &t.Hints.Entries[i]
		if h.Holder != from.Slot {
			continue
		}
		if m.Narrow&wire.MarkAt(place) != 0 {
			from.paces = append(from.paces, paced{h.ID, Narrow})
		} else if m.Slow&wire.MarkAt(place) != 0 {
			from.paces = append(from.paces, paced{h.ID, Slow})
		}
		place++
	}
}

// PaceOf returns the pace of a neighbor, or the worst that views give any other gateway, this one included.
func (t *Table) PaceOf(id skipplus.ID) (worst Pace) {
	for _, n := range t.Neighbors {
		if n.ID == id {
			return n.pace
		}
		for _, p := range n.paces {
			if p.id == id {
				worst = max(worst, p.pace)
			}
		}
	}
	return worst
}

// KnownAsNarrow reports whether nearly all views say that this gateway is. Those whose other neighbors are as slow do not.
func (t *Table) KnownAsNarrow() bool {
	unaware := 0
	for _, n := range t.Neighbors {
		if !n.Doubted() && !slices.Contains(n.paces, paced{t.self.ID, Narrow}) {
			unaware++
		}
	}
	return 4*unaware < len(t.Neighbors)
}

// Shielded reports whether lookups of a gateway are to end at its neighbors, since it is spared or narrow.
func (t *Table) Shielded(id skipplus.ID) bool { return t.Spares(id) || t.PaceOf(id) == Narrow }
