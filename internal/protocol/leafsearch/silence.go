package leafsearch

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// silentAfter is how long a host must leave questions unanswered before it is done
	// without, if no other host misses it.
	silentAfter = 6 * time.Second
	// remembered is how long a silence counts as unbroken while nothing is asked, and how long
	// word that a host is missing holds.
	remembered = 15 * time.Second
)

// silences is what this gateway knows of the hosts that do not answer it. It decides only whom to wait for.
type silences map[skipplus.ID]silence

type silence struct {
	// Questions have gone unanswered from first to last.
	first, last base.Time
	// missedAt is when another host last said that it misses this one.
	missedAt base.Time
}

func (s silences) of(now base.Time, host skipplus.ID) silence {
	known, ok := s[host]
	if !ok {
		known.missedAt = base.LongAgo
	}
	if !ok || now-known.last > remembered {
		known.first = base.Never
	}
	return known
}

func (s silences) noteAsked(now base.Time, host skipplus.ID) {
	known := s.of(now, host)
	known.first, known.last = min(known.first, now), now
	s[host] = known
}

func (s silences) noteHeard(host skipplus.ID) { delete(s, host) }

// noteMissing takes in one host's word of all whom it misses.
func (s silences) noteMissing(now base.Time, missing []skipplus.ID) {
	for host, known := range s {
		if !slices.Contains(missing, host) {
			known.missedAt = base.LongAgo
			s[host] = known
		}
	}
	for _, host := range missing[:min(len(missing), leaflist.MaxHosts)] {
		known := s.of(now, host)
		known.missedAt = now
		s[host] = known
	}
}

// doubted reports whether a host should be asked only after others.
func (s silences) doubted(now base.Time, host skipplus.ID, patience base.Time) bool {
	known := s.of(now, host)
	return now-known.missedAt < remembered || now-known.first > patience
}

// givenUpAt returns from when a host is no longer waited for, or never.
func (s silences) givenUpAt(now base.Time, host skipplus.ID, patience base.Time) base.Time {
	known := s.of(now, host)
	if now-known.missedAt < remembered {
		return min(known.first+patience, base.Never)
	}
	return min(known.first+max(silentAfter, 2*patience), base.Never)
}

func (s silences) audit(now base.Time, hosts *leaflist.Hosts) {
	maps.DeleteFunc(s, func(id skipplus.ID, known silence) bool {
		_, listed := hosts.Find(id)
		return !listed || max(known.last, known.missedAt) > now
	})
}
