package route

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A hop gathers a subject's queries once gatherFrom of them have passed in about gatherMemory.
const gatherFrom, gatherMemory = 3, time.Second

// passing counts the queries that pass for the few subjects that draw most.
type passing [4]struct {
	subject skipplus.ID
	base.Rate
}

// gathers reports whether this hop should hold a query with others like it, and ask once for them all.
func (r *Router) gathers(q *wire.Query) bool {
	if base.On("gather2") {
		return q.Weight == 0 && !q.Trace && q.Origin.IsValid() && r.Self.Joined && q.Doubt && r.Table.Spares(q.Subject)
	}
	if !base.On("gather") || q.Weight > 0 || q.Trace || !q.Origin.IsValid() || !r.Self.Joined || !q.Doubt && !r.Pacer.Slowed() {
		return false
	}
	now, least := r.Self.Now/(gatherMemory/base.RateMemory), &r.passing[0]
	for i := range r.passing {
		if p := &r.passing[i]; p.subject == q.Subject {
			p.Add(now, 1)
			return p.Level >= gatherFrom
		} else if p.LevelAt(now) < least.LevelAt(now) {
			least = p
		}
	}
	least.subject, least.Rate = q.Subject, base.Rate{Level: 1, At: now}
	return false
}
