package register

import (
	"cmp"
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
	// sightings are of those that are or were neighbors in this run.
	sightings []sighting
}

// sighting says that a gateway ran at a time, or later.
type sighting struct {
	id skipplus.ID
	at tick
	// check tells it from junk, which would undo a retirement for good.
	check uint16
	// questions are left to ask about its retirement.
	questions uint8
}

func (s sighting) hash() uint16 { return uint16(hashOf(Entry{Key: s.id, Version: uint64(s.at)})) }

// NewRetirements is [New] for that register.
func NewRetirements(parts Parts, saved Table) Retirements {
	admits := func(e Entry) bool { return len(e.Note) <= dateBytes+runBytes }
	return Retirements{Register: New(parts, Config{Topic: retirementTopic, Admits: admits}, saved)}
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
	if at := r.tickAt(since); s == nil {
		s = r.addSighting(sighting{id: n.ID, at: at})
	} else if at > s.at || s.check != s.hash() {
		s.at = at
	}
	s.check = s.hash()
}

func (r *Retirements) sightingOf(id skipplus.ID) *sighting {
	for i := range r.sightings {
		if r.sightings[i].id == id {
			return &r.sightings[i]
		}
	}
	return nil
}

func (r *Retirements) addSighting(s sighting) *sighting {
	if len(r.sightings) >= maxSightings {
		slices.SortFunc(r.sightings, func(a, b sighting) int { return cmp.Compare(b.at, a.at) })
		r.sightings = r.sightings[:maxSightings-1]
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
	}
	r.Register.Hear(from, message)
	for _, e := range entries {
		switch s := r.sightingOf(e.Key); {
		case s == nil || s.check != s.hash() || !IsRetired(e.Version) || r.table.Get(e.Key) != e.Entry:
		case s.at >= r.madeBy(e.Age):
			r.undo(e.Key)
		case fetched && before.Get(e.Key) != e.Entry:
			s.questions = ageQuestions
		}
	}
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
		if s.questions > ageQuestions || s.questions > 0 && !IsRetired(r.table.Get(s.id).Version) {
			s.questions = 0
		}
		if s.questions > 0 && asked < questionsAnAudit && len(r.Overlay.Hints.Entries) > 0 {
			s.questions, asked = s.questions-1, asked+1
			// It says that it lacks the entry.
			question := wire.Fetch{Topic: retirementTopic, From: s.id, Excerpts: 1, Ends: []skipplus.ID{s.id}, Sums: []uint32{0}}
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
