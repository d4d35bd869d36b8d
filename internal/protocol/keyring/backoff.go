package keyring

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/proof"
)

const (
	// restAfter is longer than the gap between two knocks.
	restAfter   = 2 * time.Minute
	maxBackoffs = 256
)

// backoffs space the repeats of something to each address at gaps that double, and start over after a rest. The first try is no repeat.
type backoffs struct {
	last proof.Cache[netip.AddrPort, backoff]
}

type backoff struct{ at, gap base.Time }

func (b *backoffs) due(to netip.AddrPort, now, first, longest base.Time) bool {
	last, again := b.last.Get(to, maxBackoffs)
	since, gap := (now - last.at).Abs(), min(max(last.gap, first), longest)
	if again && since < gap {
		return false
	}
	if gap *= 2; !again || since > restAfter {
		gap = first
	}
	b.last.Put(to, backoff{now, gap}, maxBackoffs)
	return again
}

// spell times something that keeps happening while this gateway has one key.
type spell struct {
	firstAt, lastAt base.Time
	key             uint64
}

// lasts notes that it has happened again, and returns for how long it has done so.
func (s *spell) lasts(now base.Time, key uint64) base.Time {
	if key != s.key || (now-s.lastAt).Abs() > restAfter {
		s.firstAt, s.key = now, key
	}
	s.lastAt = now
	return (now - s.firstAt).Abs()
}
