package skipplus

import "math/bits"

// Walk selects SKIP+ neighbors on one side of a gateway, at all levels in one
// pass. Show it the gateways of that side in order, nearest first.
//
// At level i a gateway looks at those that share its first i bits, and walks
// outward until it has seen both values of the next bit. A gateway that shares
// exactly l bits shows the walker's own next bit at every level below l, and
// the other value at level l. So two masks, a bit a level, are all the state.
type Walk struct {
	self       Bits
	same, diff uint64
}

// NewWalk starts a walk from the gateway with these bits.
func NewWalk(self Bits) Walk { return Walk{self: self} }

// Wants reports whether a gateway with these bits would be a neighbor if it came next.
func (w *Walk) Wants(other Bits) bool {
	shared := uint64(2)<<Level(w.self, other) - 1
	return shared&^(w.same&w.diff) != 0
}

// Spread has ones in all the bits in which a gateway that is wanted from here on may differ from the walker.
func (w *Walk) Spread() Bits { return ^Bits(0) >> bits.TrailingZeros64(^(w.same & w.diff)) }

// Pass moves the walk past a gateway and reports whether it is a neighbor.
func (w *Walk) Pass(other Bits) bool {
	wanted := w.Wants(other)
	level := uint64(1) << Level(w.self, other)
	w.same |= level - 1
	w.diff |= level
	return wanted
}
