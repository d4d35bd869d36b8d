package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	askWitnessesEvery = 400 * time.Millisecond
	// All witnesses are awaited for allWitnessesTake, in which a fresh cut shows. After that most are enough, until witnessesTake.
	allWitnessesTake, witnessesTake = 6 * time.Second, 20 * time.Second
	// While any is silent, both are longer by cutShowsIn round trips, which its trial and the count of the fleet take.
	cutShowsIn = 20
	// witnessAnswers outlasts the longest round trip that is supported.
	witnessAnswers = 4 * time.Second
	// maxWitnesses leaves room for other inquiries.
	maxWitnesses = gateway.MaxInquiries * 3 / 4
)

var errCutOff = errors.New("it is cut off")

// hearing asks the neighbors whether they have stored this gateway's revocations. The revoked are no neighbors any more.
type hearing struct {
	core *inTurn
	// witnesses has each that has been a neighbor meanwhile, so that those beyond a fresh cut still count once they are dropped.
	witnesses []*witness
	stored    int
	// copies are what this gateway has held meanwhile, and keys those that it has had for just such a copy.
	copies map[wire.Copy]bool
	keys   map[uint32]bool
}

type witness struct {
	wire.Pointer
	asked, heard, stored bool
}

// confirmRevocations returns nil once the gateway has reached its fleet, and others have stored all revocations that it holds now.
func (n *Node) confirmRevocations() error {
	h := hearing{core: n.inTurn(), copies: map[wire.Copy]bool{}, keys: map[uint32]bool{}}
	defer func() { n.Cancel(h.core.tags...) }()
	began, rounds := time.Now(), time.NewTicker(askWitnessesEvery)
	defer rounds.Stop()
	for due := true; ; {
		status := n.Status()
		waited := time.Since(began) - h.silenceTakes(status.Neighbors)
		switch {
		case !n.turn(h.noteCopy):
			return ErrStopping
		case cutOff(status) && (waited > allWitnessesTake || len(status.Neighbors) == 0):
			return errCutOff
		case !cutOff(status) && h.stored > 0 && (h.stored == len(h.witnesses) || waited > allWitnessesTake && 2*h.stored >= len(h.witnesses)):
			return nil
		case waited > witnessesTake || len(status.Neighbors) == 0:
			return fmt.Errorf("%d of its %d neighbors have stored them", h.stored, len(h.witnesses))
		case due:
			h.ask(status.Neighbors)
		}
		select {
		case take := <-h.core.answers:
			due = false
			take()
		case <-rounds.C:
			due = true
		}
	}
}

// silenceTakes is how much longer than on quick links a cut would take to show, unless all witnesses have answered.
func (h *hearing) silenceTakes(neighbors []gateway.Neighbor) time.Duration {
	if len(neighbors) == 0 || !slices.ContainsFunc(h.witnesses, func(w *witness) bool { return !w.heard }) {
		return 0
	}
	slices.SortFunc(neighbors, func(a, b gateway.Neighbor) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	return cutShowsIn * min(neighbors[len(neighbors)/2].RoundTrip, safety.LongestRoundTrip)
}

func cutOff(status gateway.Status) bool {
	return !status.Joined || slices.ContainsFunc(status.Warnings, func(w base.Warning) bool { return w.Code.CutsOff() })
}

// noteCopy is called under the node's mutex.
func (h *hearing) noteCopy() {
	held, key, fits := h.core.core.RevocationsHeld()
	if h.copies[held] = true; fits {
		h.keys[wire.KeyFingerprint(key)] = true
	}
}

func (h *hearing) ask(neighbors []gateway.Neighbor) {
	// Those of the highest levels are the farthest, and so the likeliest to lie beyond a cut.
	slices.SortStableFunc(neighbors, func(a, b gateway.Neighbor) int { return b.Level - a.Level })
	for _, neighbor := range neighbors {
		if len(h.witnesses) < maxWitnesses && !slices.ContainsFunc(h.witnesses, func(w *witness) bool { return w.Pointer == neighbor.Pointer }) {
			h.witnesses = append(h.witnesses, &witness{Pointer: neighbor.Pointer})
		}
	}
	for _, w := range h.witnesses {
		if w.asked || w.stored {
			continue
		}
		w.asked = true
		h.core.Inquire(gateway.InquiryRequest{Gateway: w.Pointer, Timeout: witnessAnswers}, func(answer search.Answer) {
			w.heard = w.heard || answer.Outcome == search.Found
			if w.asked, w.stored = false, answer.Outcome == search.Found && h.bearsOut(answer.Condition); w.stored {
				h.stored++
			}
		})
	}
}

// bearsOut goes by the keys of a gateway that says nothing of its disk, as in release 0.6.0. It takes a key only with that key's revocations.
func (h *hearing) bearsOut(c *wire.Condition) bool {
	if len(c.Signers) > 0 {
		return h.copies[c.Stored]
	}
	return slices.ContainsFunc(c.Keys, func(key uint32) bool { return h.keys[key] }) &&
		!slices.ContainsFunc(c.Troubles, func(t wire.Trouble) bool { return t.Code == string(WarnCannotSave) })
}
