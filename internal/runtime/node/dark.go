package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// Dark is a gateway that a watch has seen go down, and not come back.
type Dark struct {
	watch.Event
	// For is how long ago that was.
	For time.Duration
	at  gateway.Time
}

// darkness lets a late reader learn what the open watches have seen.
type darkness map[skipplus.ID]Dark

func (d darkness) note(event watch.Event, now gateway.Time) {
	if event.Kind == watch.Up {
		delete(d, event.Gateway.ID)
	} else if event.Kind == watch.Down && len(d) < watch.MaxMembers {
		d[event.Gateway.ID] = Dark{Event: event, at: now}
	}
}

// watched returns the ranges of the open watches in order, less those that lie inside another.
func (all *feeds) watched() (ranges []skipplus.Range) {
	var asked []skipplus.Range
	for f := range all.open {
		asked = append(asked, f.ranges...)
	}
	slices.SortFunc(asked, func(a, b skipplus.Range) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.To, a.To)) })
	for _, r := range asked {
		if len(ranges) == 0 || r.To > ranges[len(ranges)-1].To {
			ranges = append(ranges, r)
		}
	}
	return ranges
}

// forgetUnwatched drops those whose return nobody would see.
func (all *feeds) forgetUnwatched() {
	if len(all.dark) == 0 {
		return
	}
	ranges := all.watched()
	maps.DeleteFunc(all.dark, func(id skipplus.ID, _ Dark) bool {
		i, _ := slices.BinarySearchFunc(ranges, id, func(r skipplus.Range, id skipplus.ID) int { return cmp.Compare(r.To, id) })
		return i == len(ranges) || !ranges[i].Contains(id)
	})
}

// Watched returns the ranges that are being watched, and their dark gateways in id order.
func (n *Node) Watched() (ranges []skipplus.Range, dark []Dark) {
	n.mu.Lock()
	ranges, dark = n.feeds.watched(), slices.Collect(maps.Values(n.feeds.dark))
	n.mu.Unlock()
	for i := range dark {
		dark[i].For = Clock() - dark[i].at
	}
	slices.SortFunc(dark, func(a, b Dark) int { return cmp.Compare(a.Gateway.ID, b.Gateway.ID) })
	return ranges, dark
}
