package overlay

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// SpareFor is how long word that a gateway is swamped holds.
	SpareFor = 16 * time.Second
	// longestRest keeps the calls to a swamped gateway within what its askers will wait.
	longestRest = 2 * time.Second
	// maxSpared is few, since only those that stand out are spared.
	maxSpared = 32
)

// spared is an id that draws more queries than one gateway's link can take.
type spared struct {
	id          skipplus.ID
	until, rest base.Time
}

// Spare keeps queries from a gateway for a while. Its neighbors gather those that need its word, and call
// it no more often than once a rest. It reports whether that is news, or word that is worth renewing.
func (t *Table) Spare(id skipplus.ID, rest base.Time) (news bool) {
	news = t.spareOf(id).until < t.self.Now+SpareFor/2
	if news || rest > 0 {
		until := t.spareOf(id).until
		if news {
			until = t.self.Now + SpareFor
		}
		t.spared = slices.DeleteFunc(t.spared, func(s spared) bool { return s.id == id })
		t.spared = append(t.spared[max(len(t.spared)-maxSpared+1, 0):], spared{id, until, rest})
	}
	return news
}

func (t *Table) spareOf(id skipplus.ID) spared {
	if i := slices.IndexFunc(t.spared, func(s spared) bool { return s.id == id && t.self.Now < s.until }); i >= 0 {
		return t.spared[i]
	}
	return spared{until: base.LongAgo}
}

// Rest returns the least time between two calls to a gateway.
func (t *Table) Rest(id skipplus.ID) base.Time { return min(t.spareOf(id).rest, longestRest) }

// Spares reports whether a gateway is spared.
func (t *Table) Spares(id skipplus.ID) bool { return t.spareOf(id).until != base.LongAgo }

func (t *Table) auditSpared() {
	t.spared = slices.DeleteFunc(t.spared, func(s spared) bool { return s.until <= t.self.Now || s.until > t.self.Now+SpareFor })
}
