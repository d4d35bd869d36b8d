package census

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// NoteVerdict follows a neighbor's verdict.
func (c *Census) NoteVerdict() { c.verdictAt = c.self.Now }

// Falling reports whether many gateways are on trial, or just were, so that the count may be about to show a cut.
// Views list suspects for seconds, and the first of them can be denied before the last has left.
func (c *Census) Falling() bool { return c.withoutSuspects().fallen() }

// Halving reports whether it will show one, if they are all gone.
func (c *Census) Halving() bool { return c.withoutSuspects().Partitioned() }

// withoutSuspects returns the zero Reach, which shows no fall, while there is no trial to wait for.
func (c *Census) withoutSuspects() Reach {
	if (c.self.Now-c.verdictAt).Abs() >= safety.ViewsLag && !slices.ContainsFunc(c.table.Neighbors, (*overlay.Neighbor).PresumedDead) {
		return Reach{}
	}
	tick := overlay.TickOf(c.self.Now)
	living := slices.DeleteFunc(slices.Clone(c.table.Neighbors), (*overlay.Neighbor).Doubted)
	hints := slices.DeleteFunc(slices.Clone(c.table.Hints.Entries), func(h overlay.Hint) bool { return h.Shunned(tick) })
	return Reach{Now: countAmong(living, hints), Before: c.Reach().Before}
}
