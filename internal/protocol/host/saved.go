package host

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Saved is what outlasts a restart. Its zero value is that of an empty disk, with which every listed leaf is expected.
type Saved struct {
	// Gone counts the host's own leaves that have said goodbye, or have been silent for a day.
	Gone int
	// Alone are in the order of their holders. Those may be gone when this host restarts, and cannot say it again.
	Alone []Alone
}

// Alone is the word of a host in the other site, that these leaves of its have lost this one. They are in order.
type Alone struct {
	Holder skipplus.ID
	Leaves []skipplus.ID
}

// Equal reports whether two say the same.
func (s Saved) Equal(other Saved) bool {
	same := func(a, b Alone) bool { return a.Holder == b.Holder && slices.Equal(a.Leaves, b.Leaves) }
	return s.Gone == other.Gone && slices.EqualFunc(s.Alone, other.Alone, same)
}

// Saved returns what is to be kept on disk.
func (h *Host) Saved() Saved {
	saved := Saved{Gone: h.listening.gone}
	for _, holder := range h.List.Hosts().All() {
		leaves := slices.DeleteFunc(slices.Clone(h.fellows.byID[holder.ID].alone), func(id skipplus.ID) bool {
			e := h.leases.find(id)
			return e == nil || e.aloneAt != holder.ID
		})
		if len(leaves) > 0 {
			saved.Alone = append(saved.Alone, Alone{holder.ID, leaves})
		}
	}
	return saved
}

// Recall takes in what an earlier run has saved. That may come late, but before the host listens.
func (h *Host) Recall(saved Saved) {
	h.config.Saved = Saved{Gone: saved.Gone}
	for _, word := range saved.Alone {
		holder, known := h.fellows.byID[word.Holder]
		if !known {
			holder.heardAt = base.LongAgo
		}
		holder.alone = h.noteAlone(word.Holder, holder.alone, &wire.Fellow{Alone: word.Leaves})
		h.fellows.byID[word.Holder] = holder
	}
}
