package register

import (
	"cmp"
	"math"
	"net/netip"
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

const (
	// maxSightings are several times the neighbors of a gateway among 60,000. The oldest goes first.
	maxSightings = 192
	// ageQuestions is how many gateways are asked for a retirement's age. Only those that have not restarted know all of it.
	// One is asked at each audit, since just after a heal most that are known are of this side.
	ageQuestions = 12
	// questionsAnAudit keeps them from crowding out anything else.
	questionsAnAudit = 8
	// distantDraws make up for most hints being of gateways near by.
	distantDraws = 8
)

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

// sighting also has that time by this run's own clock.
type sighting struct {
	Sighting
	at tick
	// check tells it from junk, which would undo a retirement for good.
	check uint16
	// questions are left to ask about its retirement.
	questions uint8
}

func (s sighting) hash() uint16 {
	return uint16(hashOf(Entry{Key: s.ID ^ skipplus.ID(s.Timeline), Version: uint64(s.Seconds)<<32 | uint64(uint32(s.at))}))
}

// NewRetirements is [New] for that register. With certificates, no member is trusted with the one version that nothing could undo.
func NewRetirements(parts Parts, saved Table, sightings []Sighting, certified bool) Retirements {
	admits := func(e Entry) bool {
		return len(e.Note) <= dateBytes+momentBytes && (!certified || e.Version < math.MaxUint64)
	}
	r := Retirements{Register: New(parts, Config{Topic: retirementTopic, Admits: admits}, saved), timeline: timeline{toldAt: base.LongAgo}}
	for _, earlier := range sightings {
		s := r.addSighting(sighting{Sighting: earlier, at: r.tickAt(base.LongAgo)})
		s.check = s.hash()
	}
	return r
}

// Sightings returns those for the disk, oldest first.
func (r *Retirements) Sightings() (sound []Sighting) {
	for _, s := range slices.SortedStableFunc(slices.Values(r.sightings), byTime) {
		if s.check == s.hash() {
			sound = append(sound, s.Sighting)
		}
	}
	return sound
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
		case r.timeline.exists():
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
	since := r.Self.Now - r.Self.Lag - safety.LongestRoundTrip
	if n.EchoedAt() == r.Self.Now && n.RoundTrip() > 0 {
		since = r.Self.Now - r.Self.Lag - n.RoundTrip()
	}
	r.Sighted(since, n.Pointer)
	s := r.sightingOf(n.ID)
	if at, seen := r.tickAt(since), (Sighting{n.ID, r.timeline.momentOf(since)}); s == nil {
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
	fetched, before := false, r.table
	if m, is := message.(*wire.Digest); is && m.Topic == retirementTopic {
		entries = m.News
	} else if m, is := message.(*wire.Excerpt); is && m.Topic == retirementTopic {
		entries, fetched = m.Entries, true
	} else if m, is := message.(*wire.Timeline); is {
		r.onTimeline(from.ID, m)
	}
	r.Register.Hear(from, message)
	for _, e := range entries {
		switch s := r.sightingOf(e.Key); {
		case s == nil || s.check != s.hash() || !IsRetired(e.Version) || r.table.Get(e.Key) != e.Entry:
		case s.at >= r.madeBy(e.Age) || s.follows(e.Entry):
			r.undo(e.Key)
		case fetched && before.Get(e.Key) != e.Entry:
			s.questions = ageQuestions
		}
	}
}

func (s Sighting) follows(retirement Entry) bool {
	made, known := momentOf(retirement)
	return known && s.surelyAfter(made)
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

// Audit also drops junk sightings, and asks for ages.
func (r *Retirements) Audit() {
	r.Register.Audit()
	r.sightings = slices.DeleteFunc(r.sightings, func(s sighting) bool { return s.check != s.hash() })
	asked := 0
	for i := range r.sightings {
		s := &r.sightings[i]
		if s.questions > ageQuestions || s.questions > 0 && !IsRetired(r.table.Get(s.ID).Version) {
			s.questions = 0
		}
		if s.questions > 0 && asked < questionsAnAudit && len(r.Overlay.Hints.Entries) > 0 {
			s.questions, asked = s.questions-1, asked+1
			// It says that it lacks the entry.
			question := wire.Fetch{Topic: retirementTopic, From: s.ID, Excerpts: 1, Ends: []skipplus.ID{s.ID}, Sums: []uint32{0}}
			r.Pacer.Post(pacer.Queries, r.drawDistant(), &question)
		}
	}
}

// drawDistant returns a neighbor's neighbor whose id is far off, since a district tends to restart as a whole.
func (r *Retirements) drawDistant() netip.AddrPort {
	hints, drawn := &r.Overlay.Hints, [distantDraws]wire.Pointer{}
	for i := range drawn {
		drawn[i] = hints.Pointer(hints.Entries[r.Self.Random.IntN(len(hints.Entries))])
	}
	distance := func(p wire.Pointer) skipplus.ID { return max(p.ID, r.Self.ID) - min(p.ID, r.Self.ID) }
	return slices.MaxFunc(drawn[:], func(a, b wire.Pointer) int { return cmp.Compare(distance(a), distance(b)) }).Address
}
