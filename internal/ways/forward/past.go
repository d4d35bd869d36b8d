package forward

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"fernmoor.example/fernmoor"
)

// past adds up the start of a history that a consumer has had already, as after a restore. Sent again, it would raise months of old alarms.
// It ends with the last event that was passed. Some before that may be new, where the agent has put them in place of those that it trimmed.
type past struct {
	// reached is the highest number that was passed with each tag.
	reached map[uint32]uint64
	// all that is stored counts as past.
	all bool
	// last has each gateway's last event as of the end, and later has those since.
	last, later map[fernmoor.ID]fernmoor.StoredEvent
	oldest      string
	end, read   place
}

func newPast(at place, all bool) *past {
	p := &past{reached: map[uint32]uint64{}, all: all, last: map[fernmoor.ID]fernmoor.StoredEvent{}, later: map[fernmoor.ID]fernmoor.StoredEvent{}}
	for _, text := range append([]string{at.Cursor}, at.Earlier...) {
		c := cursorOf(text)
		p.reached[c.Tag] = max(p.reached[c.Tag], c.Number)
	}
	return p
}

func (p *past) add(event fernmoor.StoredEvent) {
	if event.Stored() {
		p.oldest, p.read = cmp.Or(p.oldest, event.Cursor), p.read.movedTo(event.Cursor)
		if event.Kind != fernmoor.EventGap {
			p.later[event.Gateway.ID] = event
		}
	}
	if c := cursorOf(event.Cursor); p.all || c.Number > 0 && c.Number <= p.reached[c.Tag] {
		maps.Copy(p.last, p.later)
		p.end, p.later = p.read, map[fernmoor.ID]fernmoor.StoredEvent{}
	}
}

// restated returns the last event of each gateway that is dark or retired, oldest first.
func (p *past) restated() (events []fernmoor.StoredEvent) {
	for _, event := range p.last {
		if event.Restated = true; event.Kind == fernmoor.EventDown || event.Kind == fernmoor.EventRetired || event.Kind == fernmoor.EventUnretired {
			events = append(events, event)
		}
	}
	slices.SortFunc(events, func(a, b fernmoor.StoredEvent) int {
		// Downs that were held back may come at the same number.
		byNumber := cmp.Compare(cursorOf(a.Cursor).Number, cursorOf(b.Cursor).Number)
		return cmp.Or(byNumber, cmp.Compare(a.Gateway.ID, b.Gateway.ID))
	})
	return events
}

// digest is the same for two that give the same messages, and are followed by the same event.
func (p *past) digest() string {
	cursors := []string{p.oldest, p.end.Cursor}
	for _, event := range p.restated() {
		cursors = append(cursors, event.Cursor)
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, cursors)))
}
