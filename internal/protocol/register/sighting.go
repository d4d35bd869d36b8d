package register

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A retirement ends wherever it meets proof that the gateway has run since it was made. Either may come first:
// behind a cut, neighbors hear a gateway long before they hear that it is retired.

// maxSightings are several times the neighbors of a gateway among 60,000. The oldest goes first.
const maxSightings = 192

// Retirements is the register of the gateways that are dark on purpose.
type Retirements struct {
	Register
	// sightings are of those that are or were neighbors.
	sightings []sighting
	timeline  timeline
}

// Sighting says that a gateway ran at a moment, or later.
type Sighting struct {
	ID skipplus.ID
	Moment
}

// Witnessed is what a gateway leaves for its next run.
type Witnessed struct {
	// Sightings are in order, the oldest first.
	Sightings []Sighting
	// Timeline, unless zero, is the one that began at Began. Only a driver whose clock has run on since may give it to the next run, in that run's time.
	Timeline uint32
	Began    base.Time
}

// sighting also has that time by this run's own clock.
type sighting struct {
	Sighting
	at tick
	// check tells it from junk, which would undo a retirement for good.
	check uint16
}

func (s sighting) hash() uint16 {
	return uint16(hashOf(Entry{Key: s.ID ^ skipplus.ID(s.Timeline), Version: uint64(s.Seconds)<<32 | uint64(uint32(s.at))}))
}

// NewRetirements is [New] for that register. It admits no version above the ceiling.
func NewRetirements(parts Parts, saved Table, earlier Witnessed, ceiling func() uint64) Retirements {
	admits := func(e Entry) bool {
		return len(e.Note) <= dateBytes+momentBytes && e.Version <= ceiling()
	}
	r := Retirements{Register: New(parts, Config{Topic: retirementTopic, Admits: admits}, saved), timeline: timeline{toldAt: base.LongAgo}}
	for _, seen := range earlier.Sightings {
		s := r.addSighting(sighting{Sighting: seen, at: -maxTicks})
		s.check = s.hash()
	}
	if earlier.Timeline != 0 && earlier.Began <= r.Self.Now {
		r.takeUp(earlier.Timeline, earlier.Began)
	}
	return r
}

// Witnessed returns what is for the disk.
func (r *Retirements) Witnessed() (w Witnessed) {
	for _, s := range slices.SortedStableFunc(slices.Values(r.sightings), byTime) {
		if s.check == s.hash() {
			w.Sightings = append(w.Sightings, s.Sighting)
		}
	}
	if r.timeline.exists() {
		w.Timeline, w.Began = r.timeline.name, r.timeline.began
	}
	return w
}

func byTime(a, b sighting) int { return cmp.Compare(a.at, b.at) }

// Write also dates each new retirement on the timeline.
func (r *Retirements) Write(entries ...Entry) {
	entries = slices.Clone(entries)
	for i, e := range entries {
		switch held := r.table.Get(e.Key); {
		case len(e.Note) != dateBytes || e.Version < firstDecision:
		case held.Version == e.Version && DateOf(held) == DateOf(e):
			entries[i] = held
		default:
			r.needTimeline()
			entries[i] = withMoment(e, r.timeline.momentOf(r.Self.Now))
		}
	}
	r.Register.Write(entries...)
}

// Rumored takes in gateways that are only said to run. Each that is retired is told so, and undoes that itself if it does run.
func (r *Retirements) Rumored(gateways ...wire.Pointer) {
	for _, g := range gateways {
		if IsRetired(r.table.Get(g.ID).Version) && r.Pacer.Waiting(pacer.Notices) < r.Pacer.Budget() {
			m, own := r.digest(), skipplus.Only(g.ID)
			m.News, _ = r.fitting(r.table.items(own), own)
			r.Pacer.Post(pacer.Notices, g.Address, &m)
		}
	}
}

// Sighted takes in gateways that are known to have run since a time.
func (r *Retirements) Sighted(since base.Time, gateways ...wire.Pointer) {
	if len(r.table.pieces) > 0 {
		for _, g := range gateways {
			if r.tickAt(since) >= r.table.item(g.ID).madeBy {
				r.undo(g.ID)
			}
		}
	}
}

// Synced takes in a neighbor's newest Sync. One that has lain in the socket during a stall proves nothing.
func (r *Retirements) Synced(n *overlay.Neighbor) {
	if !n.Confirmed() {
		return
	}
	// A moment needs no allowance for a queue, as it is compared with a margin.
	since, likely := r.Self.Now-r.Self.Lag-safety.LongestRoundTrip, r.Self.Now-r.Self.Lag-n.RoundTrip()
	if n.EchoedAt() == r.Self.Now && n.RoundTrip() > 0 {
		since = likely
	}
	r.Sighted(since, n.Pointer)
	s := r.sightingOf(n.ID)
	if at, seen := r.tickAt(since), (Sighting{n.ID, r.timeline.momentOf(likely)}); s == nil {
		s = r.addSighting(sighting{Sighting: seen, at: at})
	} else if at > s.at || s.check != s.hash() {
		s.Sighting, s.at = seen, at
	}
	s.check = s.hash()
}

func (r *Retirements) sightingOf(id skipplus.ID) *sighting {
	for i := range r.sightings {
		if r.sightings[i].ID == id {
			return &r.sightings[i]
		}
	}
	return nil
}

func (r *Retirements) addSighting(s sighting) *sighting {
	if len(r.sightings) >= maxSightings {
		slices.SortStableFunc(r.sightings, byTime)
		r.sightings = slices.Delete(r.sightings, 0, len(r.sightings)+1-maxSightings)
	}
	r.sightings = append(r.sightings, s)
	return &r.sightings[len(r.sightings)-1]
}

// Hear also holds each retirement that a message has against what this gateway has seen.
func (r *Retirements) Hear(from *session.Sender, message wire.Message) {
	var entries []wire.AgedEntry
	if m, is := message.(*wire.Digest); is && m.Topic == retirementTopic {
		entries = m.News
	} else if m, is := message.(*wire.Excerpt); is && m.Topic == retirementTopic {
		entries = m.Entries
	} else if m, is := message.(*wire.Timeline); is {
		r.onTimeline(from.ID, m)
	}
	r.Register.Hear(from, message)
	for _, e := range entries {
		s := r.sightingOf(e.Key)
		if s != nil && s.check == s.hash() && r.table.Get(e.Key) == e.Entry && s.follows(e.Entry, r.madeBy(e.Age)) {
			r.undo(e.Key)
		}
	}
}

// follows goes by the timeline if that is sure, as it is even after all who shared it have lost power, or a clock has leapt. Otherwise it goes by the age.
func (s *sighting) follows(retirement Entry, madeBy tick) bool {
	if made, known := momentOf(retirement); known && (s.surelyAfter(made) || made.surelyAfter(s.Moment)) {
		return s.surelyAfter(made)
	}
	return s.at >= madeBy
}

func (r *Retirements) undo(id skipplus.ID) {
	if version := r.table.Get(id).Version; IsRetired(version) {
		r.Write(Entry{Key: id, Version: Reversed(version)})
	}
}

// Advance also undoes this gateway's own retirement, since it runs.
func (r *Retirements) Advance() base.Time {
	r.undo(r.Self.ID)
	return r.Register.Advance()
}

// Audit also drops junk sightings.
func (r *Retirements) Audit() {
	r.Register.Audit()
	r.sightings = slices.DeleteFunc(r.sightings, func(s sighting) bool { return s.check != s.hash() })
}
