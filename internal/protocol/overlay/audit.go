package overlay

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// auditHints recomputes each view's digest from the hints themselves, so that damage shows at the next Sync.
func (t *Table) auditHints() (damaged bool) {
	if !slices.IsSortedFunc(t.Hints.Entries, compareHints) {
		slices.SortStableFunc(t.Hints.Entries, compareHints)
	}
	type tally struct {
		held   bool
		digest uint32
	}
	var views []tally
	for _, n := range t.Neighbors {
		views = append(views, make([]tally, max(int(n.Slot)+1-len(views), 0))...)
		views[n.Slot].held = true
	}
	t.Hints.Entries = slices.DeleteFunc(t.Hints.Entries, func(h Hint) bool { return int(h.Holder) >= len(views) || !views[h.Holder].held })
	var bits skipplus.Bits
	var part uint32
	for i := range t.Hints.Entries {
		h := &t.Hints.Entries[i]
		newID := i == 0 || h.ID != t.Hints.Entries[i-1].ID
		if newID {
			bits = t.self.BitsOf(h.ID)
		}
		if newID || h.address != t.Hints.Entries[i-1].address {
			part = base.Fingerprint(t.Hints.Pointer(*h))
		}
		h.TopBits = TopBits(bits)
		if !h.Shunned(TickOf(t.self.Now)) {
			h.shunnedAt = 0
		}
		views[h.Holder].digest += part
	}
	for _, n := range t.Neighbors {
		if digest := views[n.Slot].digest; n.viewDigest != digest {
			n.viewDigest, n.ViewCurrent = digest, false
			damaged = true
		}
	}
	if count := len(t.Hints.Entries); cap(t.Hints.Entries) > count*5/4+64 {
		t.Hints.resize(count)
		t.Hints.repack(false)
	}
	return damaged
}

// Audit derives the bits, the digests and the view again, and reports whether a copy of a view was damaged.
func (t *Table) Audit() (damaged bool) {
	damaged = t.auditHints()
	for _, n := range t.Neighbors {
		n.PresumedDead = n.PresumedDead && n.Doubted
		n.Bits = t.self.BitsOf(n.ID)
	}
	if v := t.view; v != nil && (v.partial || newView(v.pointers).digest != v.digest || !slices.Equal(v.pointers, t.Neighbors.presumedLiving())) {
		t.view = nil
	}
	return damaged
}
