package session

import "fernmoor.example/fernmoor/internal/protocol/base"

// Scramble sets the port's state to junk. The counter never goes back, as that would reuse a cipher nonce.
func (p *Port) Scramble(s base.Scrambler) {
	p.address = ownAddress{current: s.Pointer().Address, previous: s.Pointer().Address, changedAt: s.Time(), reachedAt: s.Time(), pinned: s.IntN(8) == 0}
	p.mayProtestAt = s.Time()
	for range min(s.IntN(4), maxPaths-len(p.paths)) {
		junk := path{to: s.Pointer().Address, via: s.Pointer().Address, until: s.Time(), testedAt: s.Time(), tests: uint8(s.Either(0)), owed: uint8(s.Either(0))}
		p.paths = append(p.paths, junk)
	}
	p.header.Counter = max(p.header.Counter, uint32(s.Either(1<<32-2)))
}
