package forward

import (
	"cmp"
	"maps"
	"slices"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// past adds up the start of a history that a consumer has had already, as after a restore. Sent again, it would raise months of old alarms.
type past struct {
	// reached is the highest number that was passed with each tag.
	reached map[uint32]uint64
	// all that is stored counts as past.
	all bool
	// dark has the last event of each gateway that is dark or retired, as of the end.
	dark map[fernmoor.ID]fernmoor.StoredEvent
	end  place
}

func newPast(at place, all bool) *past {
	p := &past{reached: map[uint32]uint64{}, all: all, dark: map[fernmoor.ID]fernmoor.StoredEvent{}}
	for _, text := range append([]string{at.Cursor}, at.Earlier...) {
		c := cursorOf(text)
		p.reached[c.Tag] = max(p.reached[c.Tag], c.Number)
	}
	return p
}

// cursorOf is zero for one that this release cannot read, whose event then counts as new.
func cursorOf(text string) store.Cursor {
	c, _ := store.ParseCursor(text)
	return c
}

// add reports false for the first event that is not of the past.
func (p *past) add(event fernmoor.StoredEvent) bool {
	c := cursorOf(event.Cursor)
	if event.Kind == fernmoor.EventSynced || !p.all && (c.Number == 0 || c.Number > p.reached[c.Tag]) {
		return false
	}
	if p.end = p.end.movedTo(event.Cursor); slices.Contains([]fernmoor.EventKind{fernmoor.EventDown, fernmoor.EventRetired, fernmoor.EventUnretired}, event.Kind) {
		event.Restated = true
		p.dark[event.Gateway.ID] = event
	} else if event.Kind == fernmoor.EventUp || event.Kind == fernmoor.EventUnlisted {
		delete(p.dark, event.Gateway.ID)
	}
	return true
}

func (p *past) restated() []fernmoor.StoredEvent {
	return slices.SortedFunc(maps.Values(p.dark), func(a, b fernmoor.StoredEvent) int {
		// Numbers have no leading zeros, and tags all have one length.
		return cmp.Or(len(a.Cursor)-len(b.Cursor), cmp.Compare(a.Cursor, b.Cursor))
	})
}
