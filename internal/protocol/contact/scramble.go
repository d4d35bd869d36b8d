package contact

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Scramble sets all but the pointers to junk.
func (c *Contacts) Scramble(s base.Scrambler) {
	for _, l := range c.leads.entries {
		*l = lead{
			Pointer: l.Pointer, standing: l.standing, bits: skipplus.Bits(s.Uint64()), direct: s.Flag(), wanted: s.Flag(), first: s.Flag(),
			proved: s.Flag(), alive: s.Flag(), relayed: s.Flag(), hub: s.Pointer().Address, challenge: s.Challenge(), dueAt: s.Time(),
			handoff: s.Uint32(), owedReply: s.Flag(), echo: s.Uint32(),
		}
	}
	c.leads = leadTable{
		entries: c.leads.entries, retried: s.Pointer(), passedAt: s.Time(), changed: s.Flag(), rescanAt: s.Time(),
		blocked: s.Flag(), gapBlocked: s.Flag(), outage: s.Range(),
	}
	for _, k := range slices.Concat(c.Knocks.seeds, c.Knocks.lost) {
		*k = knock{Pointer: k.Pointer, lostAt: s.Time(), nonce: s.Uint32(), sentAt: s.Time(), wait: s.Time(), stretch: uint8(s.Uint32()), early: s.Flag(), hub: s.Flag()}
	}
	if s.IntN(8) == 0 {
		c.Twin = Twin{parts: c.parts, yielded: true, address: s.Pointer().Address, challenge: s.Challenge(), dueAt: s.Time()}
	}
}
