package detector

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// names are ids that ride on this gateway's Syncs for a while, the oldest first.
type names []name

type name struct {
	id skipplus.ID
	at base.Time
}

// add reports false if the id was added within a period, or too many others were.
func (s *names) add(id skipplus.ID, now, period base.Time) bool {
	*s = slices.DeleteFunc(*s, func(n name) bool { return now-n.at >= period })
	if len(*s) >= maxSuspects || slices.ContainsFunc(*s, func(n name) bool { return n.id == id }) {
		return false
	}
	*s = append(*s, name{id, now})
	return true
}

// appendSince fills a list up to a length with the ids that were added after a time.
func (s names) appendSince(ids []skipplus.ID, since base.Time, length int) []skipplus.ID {
	for _, n := range s {
		if n.at > since && len(ids) < length {
			ids = append(ids, n.id)
		}
	}
	return ids
}
