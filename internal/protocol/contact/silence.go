package contact

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// takenInWithin is how long after its first call a gateway that goes on running is a neighbor, whose loss is noticed.
const takenInWithin = safety.LongestFade

// Unannounced reports whether this run's first calls may still be unsent, as it may send nothing in its first round.
// If it were found and then ended, its neighbors would count its silence from an earlier run.
func (c *Contacts) Unannounced() bool {
	takes := c.self.Round * 3 / 2
	return !c.self.Joined && len(c.table.Neighbors) == 0 && (c.self.Now-c.self.BeganAt).Abs() < takes
}

// ignoresTry reports whether a message asks an unannounced run for a sign of life. That would put off the verdict on the run before,
// and this one may end before it gives its word. One that keeps crashing so would be neither denied nor found.
func (c *Contacts) ignoresTry(message wire.Message) bool {
	tries, inTrial := false, false
	switch m := message.(type) {
	case *wire.Sync:
		tries, inTrial = m.Joined && m.Echo == 0, m.Neighbor
	case *wire.Sought, *wire.Plea:
		tries, inTrial = true, true
	}
	ignored := tries && c.Unannounced()
	c.tried = c.tried || tries && inTrial && !ignored
	return ignored
}

// Tried reports whether this run has answered a try of one that holds its id, and so has put off any verdict.
func (c *Contacts) Tried() bool { return c.tried }

// noteSilence dates the silence of a neighbor that has had its verdict from its first missed try.
func (c *candidate) noteSilence(n *overlay.Neighbor, why overlay.Removal) {
	if why == overlay.Silent && n.Probing() {
		c.silentSince.Set(min(max(n.Challenge().FirstAt, n.HeardAt()), c.lostAt))
	}
}

// SilentSince returns the latest time at which a gateway that would be a neighbor, and is none, can have fallen silent.
// That is the last loss of any peer, unless it was lost with that one. After an earlier loss it may have run elsewhere, out of this gateway's range.
// Nor is it before the last heal, since it may have run behind the same cut.
// Nor before the last call of a gateway that was starting. That answers lookups, and may end before it is anybody's neighbor.
func (ks *Knocks) SilentSince(id skipplus.ID) base.Time {
	last, healedAt := ks.candidates.lastLoss.Get(), ks.candidates.lastHeal.Get()
	if start := &ks.candidates.lastStart; start.Held() {
		healedAt = max(healedAt, min(start.Get()+takenInWithin, ks.self.Now))
	}
	for _, k := range slices.Backward(ks.candidates.lost) {
		if k.ID == id && !k.elsewhere && k.silentSince.Held() && (last-k.lostAt).Abs() < lostTogether {
			return max(k.silentSince.Get(), healedAt)
		}
	}
	return max(last, healedAt)
}
