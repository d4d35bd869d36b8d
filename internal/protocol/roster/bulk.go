package roster

import (
	"math"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// An answer to a pull, or to a roster that is being built, is a row of messages that share a few datagrams.
const (
	// wideWindow is how many datagrams it may fill, which leaves lookups a third of a round's bytes.
	// narrowWindow is how many while the processor or the budget is short.
	wideWindow, narrowWindow = 5, 2
	// messageBytes is the most that a message takes besides the steps from its first id on.
	messageBytes = 52
)

// window is how many datagrams of ids this gateway can send or take at once.
func (r *Roster) window() uint8 {
	switch {
	case r.pacer.Slowed():
		return 1
	case r.pacer.State() != pacer.Clear:
		return narrowWindow
	}
	return wideWindow
}

// allowance is the room that an answer has left: bytes in the present datagram, and further datagrams.
type allowance struct {
	bytes, datagrams int
	// ids are those of the present message.
	ids [math.MaxUint8]skipplus.ID
}

func newAllowance(datagrams uint8) allowance {
	return allowance{datagrams: int(min(max(datagrams, 1), wideWindow))}
}

func (a *allowance) datagramFull() bool { return a.bytes < 2*messageBytes }

func (a *allowance) spent() bool { return a.datagrams == 0 && a.datagramFull() }

// fitting returns, in order, as many ids of a range as an answer's next message holds, going toward one side, and the part of the range of which they are all.
// The ids are valid until the next call.
func (s Set) fitting(within skipplus.Range, toward base.Side, room *allowance) (ids []skipplus.ID, part skipplus.Range) {
	if room.datagramFull() {
		room.bytes, room.datagrams = session.MaxMessageBytes, room.datagrams-1
	}
	room.bytes -= messageBytes
	ids, part = room.ids[:0], within
	take := func(id skipplus.ID) bool {
		if len(ids) > 0 {
			bytes := wire.StepBytes(skipplus.Distance(ids[len(ids)-1], id))
			if bytes > room.bytes || len(ids) == cap(ids) {
				*endOf(&part, toward) = id - skipplus.ID(toward.Step())
				return false
			}
			room.bytes -= bytes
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
