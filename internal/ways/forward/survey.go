package forward

import (
	"cmp"

	"fernmoor.example/fernmoor"
)

// survey reads the history to its end, over any number of connections, to learn whether an epoch can go on from a saved place.
// More may have been sent than that place shows. If a restore has taken those events, their numbers would go to others.
type survey struct {
	from place
	// past is nil if the place is beyond its epoch's reset.
	past *past
	// cursor is how far it has read.
	cursor string
	// reached is the highest number that it has met with each tag.
	reached            map[uint32]uint64
	finished, complete bool
}

func newSurvey(from place, allIsPast bool) *survey {
	s := &survey{from: from, cursor: from.Cursor, reached: map[uint32]uint64{}}
	if from.Number == 0 {
		s.past, s.cursor = newPast(from, allIsPast), ""
	}
	return s
}

func (s *survey) add(event fernmoor.StoredEvent) error {
	s.cursor, s.finished, s.complete = event.Cursor, event.Kind == fernmoor.EventSynced, event.Complete
	c := cursorOf(event.Cursor)
	s.reached[c.Tag] = c.Number
	if s.past != nil {
		s.past.add(event)
	}
	return nil
}

// resumes is false if a reset is due in any case.
func (s *survey) resumes() bool { return s.from.Number > 0 || s.from.Reset.Digest != "" }

// unchanged reports whether the agent is in the run that the place was saved in. A restart cannot be told from a restore of both programs.
func (s *survey) unchanged() bool {
	sameRun := cursorOf(s.cursor).Tag == cmp.Or(s.from.Run, cursorOf(s.from.Cursor).Tag)
	return sameRun && (s.past == nil || s.past.digest() == s.from.Reset.Digest)
}

// contradicts reports whether an event was not in the history that was surveyed. A heartbeat may name one of another range.
func (s *survey) contradicts(event fernmoor.StoredEvent) bool {
	c := cursorOf(event.Cursor)
	return event.Kind != fernmoor.EventHeartbeat && c.Tag != cursorOf(s.cursor).Tag && c.Number > s.reached[c.Tag]
}

// confirmedBy reports whether an event is at or beyond all that an earlier forwarder can have sent.
// An agent that cannot save may have yet to show that it has been restored, so it must have said that it can, or have stored more.
func (s *survey) confirmedBy(event fernmoor.StoredEvent) bool {
	at, end := cursorOf(event.Cursor), cursorOf(s.cursor)
	return at.Tag == end.Tag && (at.Number > end.Number || at == end && (s.complete || event.Complete))
}
