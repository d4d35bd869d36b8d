package register

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A timeline names those that came before it, so that a disk from before a blackout is still known to be the fleet's.
// It began after each of those moments, which also gives its own a lower bound on those timelines.

func checkOf(past wire.Past) (check uint32) {
	for _, end := range past {
		check = hashOf(Entry{Key: skipplus.ID(check), Version: uint64(end.Timeline)<<32 | uint64(end.Seconds)})
	}
	return check
}

func (t *timeline) setPast(past wire.Past) { t.past, t.pastCheck = past, checkOf(past) }

func (t *timeline) soundPast() wire.Past {
	if t.pastCheck != checkOf(t.past) {
		return wire.Past{}
	}
	return t.past
}

// hearPast comes before a timeline is taken up. Not all who pass one on know its past.
func (t *timeline) hearPast(m *wire.Timeline) {
	if m.Name != t.name || m.Past != (wire.Past{}) {
		t.setPast(m.Past)
	}
}

// ended returns the past of a timeline that follows this run's.
func (w Witnessed) ended() (past wire.Past) {
	if count := len(w.Sightings); count > 0 {
		past[0] = w.Sightings[count-1].Moment
		copy(past[1:], w.Past[:])
	}
	if len(w.Sightings) == 0 || w.sawNobody() {
		return w.Past
	}
	return past
}

// sawNobody reports whether the last sighting is from before that run's timeline.
func (w Witnessed) sawNobody() bool {
	count := len(w.Sightings)
	return count > 0 && w.Sightings[count-1].Timeline == w.Past[0].Timeline
}

// before returns the ends of the timelines that came before this one, or before one of its past.
func (t *timeline) before(name uint32) (ends []timelineEnd, known bool) {
	past := t.soundPast()
	if t.exists() && name == t.name {
		return past[:], true
	}
	if i := slices.IndexFunc(past[:], func(end timelineEnd) bool { return end.Timeline == name }); i >= 0 {
		return past[i+1:], true
	}
	return nil, false
}

// followsPast reports whether a moment of the present timeline is surely later than one of an earlier, which may have gone on beyond a cut.
func (t *timeline) followsPast(m, other Moment) bool {
	past := t.soundPast()
	return t.exists() && m.Timeline == t.name && slices.ContainsFunc(past[:], func(end timelineEnd) bool {
		return end.Timeline != 0 && Moment{end.Timeline, end.Seconds + m.Seconds}.surelyAfter(other)
	})
}

// Absence returns for how long the fleet has run since the last of a disk's sightings that was made in it, and whom the later ones are of.
// It returns nothing if none was.
func (r *Retirements) Absence(sightings []Sighting) (age time.Duration, metSince []skipplus.ID) {
	for _, s := range slices.Backward(sightings) {
		if age = r.since(s.Moment); age != 0 {
			return age, metSince
		}
		metSince = append(metSince, s.ID)
	}
	return 0, nil
}

// since returns for how long the fleet has run since a moment, and zero if that is on none of its timelines.
func (r *Retirements) since(m Moment) time.Duration {
	t := &r.timeline
	if !t.exists() || m.Timeline == 0 {
		return 0
	}
	age := r.Self.Now - t.timeOf(m)
	if t.name == m.Timeline {
		return age
	}
	for _, end := range t.soundPast() {
		if age += time.Duration(end.Seconds) * time.Second; end.Timeline == m.Timeline {
			return age
		}
	}
	return 0
}
