package detector

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// overrunMessengers is how many neighbors tell of an overrun.
const overrunMessengers = 2

// NoteOverrun notes that this turn is cut short, since other gateways of the process have waited long for theirs.
func (o *Own) NoteOverrun() { o.cutShortAt.Set(o.self.Now) }

// overrun reports whether this gateway's process has more work than time. Its waits then grow manyfold from one turn to the next,
// since all who miss an answer ask again. A neighbor may know nobody else there, and would take it for a lone straggler.
func (o *Own) overrun() bool {
	return o.self.Starved() && o.cutShortAt.Held() && o.self.Now-o.cutShortAt.Get() < safety.OverrunLasts
}

// NoteSkipped notes that datagrams are dropped for want of time. Word of a suspect may be among them, so its silence proves nothing.
func (o *Own) NoteSkipped() { o.link.Dropped(o.self.Now) }

// announceOverrun has prompt neighbors tell all the others, and reports whether there are any.
// A Sync to each would take this gateway several turns, in which they would accuse it.
func (h *Helpers) announceOverrun(lag base.Time) bool {
	all := h.table.Neighbors
	var messengers []*overlay.Neighbor
	prompt := func(n *overlay.Neighbor) bool { return !n.Doubted() && !n.Lagging() && !slices.Contains(messengers, n) }
	// Those on this core may not have said yet that they lag. But they have had no turn in which to try again, and are seldom far off.
	insists := func(n *overlay.Neighbor) bool {
		return prompt(n) && n.HeardAt() == h.self.Now && n.Echo&base.TryMask > 0 && n.Shortage().Lag == 0
	}
	far := func(n *overlay.Neighbor) bool { return prompt(n) && idle(n) && h.isOuter(n) }
	for range overrunMessengers {
		messenger := h.anyNeighbor(insists, far, prompt)
		if messenger == nil || !h.pacer.MaySend(h.self.Now, pacer.Burst) {
			break
		}
		messengers = append(messengers, messenger)
		var told []wire.Pointer
		for _, n := range all {
			if n != messenger && !n.Lagging() {
				told = append(told, n.Pointer)
			}
		}
		h.sendAnswer(messenger.Address, wire.Seek{Pointers: told, Overrun: inUnits(lag)}, pacer.Burst)
	}
	return len(messengers) > 0
}

// hearOverrun takes in that word, as its messenger or from one. With no lag there is none.
func (h *Helpers) hearOverrun(of wire.Pointer, lag uint8) {
	if n := h.table.Neighbors.At(of); n != nil && lag > 0 {
		n.HearOverrun(h.self.Now, lag)
	}
}
