package overlay

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// SpareFor is how long word that a gateway is swamped holds.
	SpareFor = 30 * time.Second
	// maxSpared is few, since only those that stand out are spared.
	maxSpared = 32
)

// spared is a gateway whose link is too slow for the queries that it has been sent.
type spared struct {
	id    skipplus.ID
	until base.Time
}

// Spare keeps all queries from a gateway for a while, but those that need its own word.
func (t *Table) Spare(id skipplus.ID) {
	t.spared = slices.DeleteFunc(t.spared, func(s spared) bool { return s.id == id })
	t.spared = append(t.spared[max(len(t.spared)-maxSpared+1, 0):], spared{id, t.self.Now + SpareFor})
}

// Spares reports whether a gateway is spared.
func (t *Table) Spares(id skipplus.ID) bool {
	return slices.ContainsFunc(t.spared, func(s spared) bool { return s.id == id && t.self.Now < s.until })
}

func (t *Table) auditSpared() {
	t.spared = slices.DeleteFunc(t.spared, func(s spared) bool { return s.until <= t.self.Now || s.until > t.self.Now+SpareFor })
}
