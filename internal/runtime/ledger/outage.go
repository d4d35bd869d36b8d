package ledger

import (
	"cmp"
	"iter"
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

// Trust says how far what is known of some ranges can be relied on.
type Trust struct {
	// Since is when the present, unbroken watching began, and Earlier when the last before it ended.
	Since   time.Time `json:"since,omitzero"`
	Earlier time.Time `json:"earlier,omitzero"`
	// Searched says that they have been searched for gateways that were dark before they were watched.
	Searched    bool `json:"searched"`
	Partitioned bool `json:"partitioned,omitempty"`
	// Lost is when some of what was remembered got lost, if that was in the last day.
	Lost time.Time `json:"lost,omitzero"`
}

// lossMatters is for how long a loss is told of.
const lossMatters = 24 * time.Hour

// Trust returns that of the least trusted of some ranges.
func (l *Ledger) Trust(ranges []skipplus.Range, now time.Time) Trust {
	l.mu.Lock()
	defer l.mu.Unlock()
	var least Trust
	searched := true
	for i, r := range ranges {
		t := l.trust(r, instantOf(now))
		if searched = searched && t.Searched; i == 0 || t.Since.IsZero() || !least.Since.IsZero() && t.Since.After(least.Since) {
			least = t
		}
	}
	least.Searched, least.Partitioned, least.Lost = searched, l.cutAt != 0, l.lately(instantOf(now))
	return least
}

func (l *Ledger) trust(ids skipplus.Range, now instant) Trust {
	t := Trust{Partitioned: l.cutAt != 0, Lost: l.lately(now)}
	var until instant
	for r, s := range l.spans {
		if Covers(r, ids) {
			until, t.Searched = max(until, s.until), t.Searched || s.searched
		}
	}
	if s := l.vouchedSince(ids); s != nil {
		t.Since, until = s.since.time(), s.earlier
	}
	t.Earlier = until.time()
	return t
}

// Deaths yields the dark gateways from an id on, in order. The ledger is locked meanwhile.
func (l *Ledger) Deaths(start skipplus.ID) iter.Seq[Death] {
	return func(yield func(Death) bool) {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, m := range l.within(skipplus.Range{From: start, To: skipplus.MaxID}) {
			event := watch.Event{Kind: watch.Down, Gateway: m.Pointer, Run: m.run, Profile: m.profile, Reason: m.reason}
			if m.state == Dark && !yield(Death{event, m.date(), max(m.at, l.watchedUntil(m.ID)).time()}) {
				return
			}
		}
	}
}

func (l *Ledger) lately(now instant) time.Time {
	if now.since(l.lostAt) > lossMatters {
		return time.Time{}
	}
	return l.lostAt.time()
}
