package contact

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Scramble sets all but the pointers to junk, and swaps and doubles candidates.
func (c *Contacts) Scramble(s base.Scrambler) {
	t := c.candidates
	for k := range t.all {
		k.scramble(s)
	}
	for _, shelf := range [...]*[]*candidate{&t.active, &t.lost, &t.seeds} {
		*shelf = base.Disorder(s, *shelf, func(k *candidate) *candidate {
			twice := *k
			twice.scramble(s)
			return [...]*candidate{k, &twice}[s.IntN(2)]
		})
	}
	t.changed, c.rescanAt, c.blocked, c.gapBlocked = s.Flag(), s.Time(), s.Flag(), s.Flag()
	t.standing = standing(s.Either(s.Uint64N(uint64(veteran) + 1)))
	c.retried, c.outage, c.Courier.passedAt = s.Pointer(), s.Range(), s.Time()
	if s.IntN(8) == 0 {
		c.Twin.yielding = yielding{yielded: s.IntN(8) > 0, address: s.Pointer().Address, challenge: s.Challenge(), dueAt: s.Time()}
	}
}

// scramble gives a held candidate no lower duty, which would be to erase a link.
func (c *candidate) scramble(s base.Scrambler) {
	owed := duty(s.Either(s.Uint64N(uint64(held) + 1)))
	if c.duty >= held {
		owed = max(owed, held)
	}
	*c = candidate{
		Pointer: c.Pointer, bits: skipplus.Bits(s.Uint64()), duty: owed, state: state(s.Either(s.Uint64N(uint64(states)))),
		alive: s.Flag(), member: s.Flag(), relayed: s.Flag(), owed: s.Flag(), echo: s.Uint32(), handoff: s.Uint32(), via: s.Pointer().Address,
		challenge: s.Challenge(), dueAt: s.Time(), pace: pace{lostAt: s.Time(), sentAt: s.Time(), wait: s.Time(), stretch: uint8(s.Uint32())},
	}
}
