package roster

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// An answer to a pull, or to a roster that is being built, is a row of datagrams.
const (
	// wideWindow is how many it may have, which leaves lookups half of a round's bytes.
	// narrowWindow is how many while the processor or the budget is short.
	wideWindow, narrowWindow = 8, 3
	// bulkBytes is the room in each for the ids after the first.
	bulkBytes = session.MaxMessageBytes - 52
)

// window is how many datagrams of ids this gateway can send or take at once.
func (r *Roster) window() uint8 {
	switch {
	case r.pacer.Slowed(), !r.self.Joined && r.pacer.Gauge().Measured() == 0:
		return 1
	case r.pacer.State() != pacer.Clear:
		return narrowWindow
	}
	return wideWindow
}

// fitting returns, in order, as many ids of a range as a message holds, going toward one side, and the part of the range of which they are all.
// It overwrites a buffer.
func (s Set) fitting(buffer []skipplus.ID, within skipplus.Range, toward base.Side) (ids []skipplus.ID, part skipplus.Range) {
	ids, part = buffer[:0], within
	gauge := wire.RunGauge{Room: bulkBytes}
	take := func(id skipplus.ID) bool {
		if !gauge.Fits(id) {
			*endOf(&part, toward) = id - skipplus.ID(toward.Step())
			return false
		}
		ids = append(ids, id)
		return true
	}
	if toward == base.Right {
		s.Within(within)(take)
	} else {
		s.backward(within)(take)
		slices.Reverse(ids)
	}
	return ids, part
}
