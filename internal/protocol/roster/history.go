package roster

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// maxHistory is more bulletins than an editor can issue while a newcomer waits.
const maxHistory = 32

// history is a roster's latest changes, the oldest first.
type history struct {
	// gains are what each has added to the digest.
	gains     []uint32
	bulletins []bulletin
}

// bulletin is one that came at some time, and has been passed on to a stretch.
type bulletin struct {
	at     base.Time
	ids    []skipplus.ID
	passed skipplus.Range
}

func appendCapped[T any](list []T, item T) []T {
	return append(slices.Delete(list, 0, max(len(list)-maxHistory+1, 0)), item)
}

// explains reports whether a digest that is less by gap is that of this roster a moment ago, or of one that has also missed one earlier change.
// Such a roster has nothing that this one lacks.
func (h *history) explains(gap uint32) bool {
	for i, gain := range slices.Backward(h.gains) {
		if gap == 0 || slices.Contains(h.gains[:i+1], gap) {
			return true
		}
		gap -= gain
	}
	return gap == 0
}

// broughtAt returns when a bulletin first brought an id, if one did lately.
func (h *history) broughtAt(id skipplus.ID) base.Time {
	for _, b := range h.bulletins {
		if _, found := slices.BinarySearch(b.ids, id); found {
			return b.at
		}
	}
	return base.LongAgo
}

// passed reports whether these ids have been passed on to a stretch.
func (h *history) passed(ids []skipplus.ID, to skipplus.Range) bool {
	return slices.ContainsFunc(h.bulletins, func(b bulletin) bool {
		return b.passed.Contains(to.From) && b.passed.Contains(to.To) && slices.Equal(b.ids, ids)
	})
}

// audit lets go of what no neighbor or newcomer can still be behind on.
func (h *history) audit(now, changedAt base.Time) {
	if h.bulletins = slices.DeleteFunc(h.bulletins, func(b bulletin) bool { return (now - b.at).Abs() > safety.Patience }); len(h.bulletins) == 0 {
		h.bulletins = nil
	}
	if (now - changedAt).Abs() > safety.Patience {
		h.gains = nil
	}
}
