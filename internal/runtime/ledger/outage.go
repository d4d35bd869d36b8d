package ledger

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// Death is the event by which a gateway is dark.
type Death struct {
	watch.Event
	Date
	// Checked is until when a return would have been seen.
	Checked time.Time
}

// Date says when a gateway went dark: at Time if that was witnessed, and otherwise between After and Time.
type Date struct {
	Time time.Time `json:"time,omitzero"`
	// After is zero if the gateway was dark before it was first watched.
	After     time.Time `json:"after,omitzero"`
	Witnessed bool      `json:"witnessed"`
}

func (m *member) date() Date { return Date{m.at.time(), m.after(), m.witnessed || m.living()} }

// Watched returns the ranges of the open watches in order, less those that lie inside another.
func (l *Ledger) Watched() (watched []skipplus.Range) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var open []skipplus.Range
	for r, s := range l.spans {
		if s.watches > 0 {
			open = append(open, r)
		}
	}
	slices.SortFunc(open, func(a, b skipplus.Range) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.To, a.To)) })
	for _, r := range open {
		if len(watched) == 0 || r.To > watched[len(watched)-1].To {
			watched = append(watched, r)
		}
	}
	return watched
}

// Since returns from when all of some ranges have been vouched for without a break. It is zero if they are not now.
func (l *Ledger) Since(ranges []skipplus.Range) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	var since instant
	for _, r := range ranges {
		s := l.vouchedSince(r)
		if s == nil {
			return time.Time{}
		}
		since = max(since, s.since)
	}
	return since.time()
}

// Deaths calls each with the dark gateways in id order, and returns when anything that was known was lately lost.
// Each must not call the ledger.
func (l *Ledger) Deaths(now time.Time, each func(Death)) (lost time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, m := range l.members {
		if m.state == Dark {
			event := watch.Event{Kind: watch.Down, Gateway: m.Pointer, Run: m.run, Profile: m.profile, Reason: m.reason}
			each(Death{event, m.date(), max(m.at, l.watchedUntil(m.ID)).time()})
		}
	}
	return l.lately(instantOf(now))
}

// lossMatters is for how long a loss is told of.
const lossMatters = 24 * time.Hour

func (l *Ledger) lately(now instant) time.Time {
	if now.since(l.lostAt) > lossMatters {
		return time.Time{}
	}
	return l.lostAt.time()
}
