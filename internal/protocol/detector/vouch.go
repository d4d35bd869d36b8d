package detector

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const maxAccusations = 32

// accusation is another gateway's word that a neighbor does not answer it.
type accusation struct {
	suspect skipplus.ID
	by      netip.AddrPort
}

// vouch tells an accuser that a neighbor lives: at once if that has echoed since the accuser missed it, or else when it next does.
// The suspect's own answer is not enough, since it may never learn of this accuser.
func (h *Helpers) vouch(n *overlay.Neighbor, accuser netip.AddrPort) {
	if a := (accusation{n.ID, accuser}); !slices.Contains(h.accusations, a) {
		h.accusations = append(h.accusations[max(len(h.accusations)+1-maxAccusations, 0):], a)
	}
	if h.self.Now-n.EchoedAt < justEchoed {
		h.answerAccusers(n)
	} else if !n.Challenge.Open() {
		n.ProbeAt = min(n.ProbeAt, max(n.EchoedAt+rest(n), h.self.Now))
	}
}

// answerAccusers vouches for a neighbor that has just echoed.
func (h *Helpers) answerAccusers(n *overlay.Neighbor) {
	h.accusations = slices.DeleteFunc(h.accusations, func(a accusation) bool {
		if a.suspect == n.ID {
			h.pacer.Post(pacer.Chores, a.by, &wire.Sought{By: n.Pointer, Answering: true})
		}
		return a.suspect == n.ID
	})
}

func (h *Helpers) auditAccusations() {
	h.accusations = slices.DeleteFunc(h.accusations, func(a accusation) bool { return h.table.Neighbors.Find(a.suspect) == nil })
	if len(h.accusations) == 0 {
		h.accusations = nil
	}
}
