package contact

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
)

// Audit derives again what can be derived, pulls every timer back into its range, and has the rule applied afresh.
func (c *Contacts) Audit() {
	c.candidates.audit()
	c.trimHeard()
	c.Twin.audit()
	c.reconsider()
}

// ForgetChallenges voids all that are in flight, after a stall.
func (c *Contacts) ForgetChallenges() {
	for k := range c.candidates.all {
		k.challenge = base.Challenge{}
	}
}

func (t *table) audit() {
	now := t.self.Now
	t.rations.audit(now)
	for c := range t.all {
		c.duty, c.dueAt = min(c.duty, held), min(c.dueAt, now+pacer.MaxTryGap)
		c.echoedAt = min(c.echoedAt, now)
		c.challenge.Audit(now)
		c.auditPace(now)
	}
	// Of two entries for one pointer, that with the higher duty stays.
	slices.SortFunc(t.active, func(a, b *candidate) int {
		return cmp.Or(base.ComparePointers(a.Pointer, b.Pointer), cmp.Compare(b.duty, a.duty))
	})
	t.active = slices.CompactFunc(t.active, func(a, b *candidate) bool { return a.Pointer == b.Pointer })
	t.dropIf(func(c *candidate) bool { return t.stable.Neighbors.At(c.Pointer) != nil })
	for _, c := range t.active {
		c.bits = t.self.BitsOf(c.ID)
		if c.state >= knocking {
			c.state = surplus
		}
	}
	if len(t.active) == 0 {
		t.active = nil // a storm's worth of room is given back
	}
	t.lost = slices.DeleteFunc(t.lost, t.atNeighbor)
	t.lost, t.seeds = auditKnocked(t.lost), auditKnocked(t.seeds)
	slices.SortStableFunc(t.lost, func(a, b *candidate) int { return cmp.Compare(a.lostAt, b.lostAt) })
}

// auditKnocked leaves each address on a shelf once, and knocked on.
func auditKnocked(shelf []*candidate) []*candidate {
	kept := shelf[:0]
	for _, c := range shelf {
		c.duty = held
		if c.state != spared {
			c.state = knocking
		}
		if !slices.ContainsFunc(kept, func(other *candidate) bool { return other.Address == c.Address }) {
			kept = append(kept, c)
		}
	}
	return kept
}
