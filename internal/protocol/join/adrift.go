package join

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Fleet is what a gateway knows of its fleet, but for its seeds.
type Fleet interface {
	// Whole reports whether it has counted its fleet, and reaches most of that.
	Whole() bool
}

// drift is word that a fleet was founded although one of its gateways, the source, had reached none of its seeds.
//
// It holds until it is taken back, so it outlasts the source's run. All keep the latest turn that they have heard.
// The source takes it back once a seed answers, and any other that has still reached none then raises it again.
// A gateway that knows better than all seeds ends it for good.
type drift struct {
	// Junk in the turns would mark a whole fleet for a day.
	turns
	check base.Check
}

// turns is the latest word, and when it last ceased to hold.
type turns struct {
	wire.Drift
	endedAt base.Time
}

func (d *drift) intact() bool { return d.check == base.CheckOf(d.turns) }

func (d *drift) forgetJunk() {
	if !d.intact() {
		d.turns = turns{endedAt: base.LongAgo}
		d.check = base.CheckOf(d.turns)
	}
}

// marks outlasts the word, or some would count their fleet before another source had raised it again.
func (d *drift) marks(now base.Time) bool {
	return d.intact() && (d.Holds() || now < d.endedAt+safety.StrandedLasts)
}

// take keeps the later of two words, and passes a new turn on at once. Another source is no hurry, and there may be thousands.
func (d *drift) take(j *Join, word wire.Drift) {
	if d.forgetJunk(); cmp.Or(cmp.Compare(word.Turn, d.Turn), cmp.Compare(word.Source, d.Source)) <= 0 {
		return
	}
	if d.Holds() {
		d.endedAt = j.Self.Now
	}
	turned := word.Turn != d.Turn
	d.Drift = word
	d.check = base.CheckOf(d.turns)
	for _, n := range j.Table.Neighbors {
		if turned && d.concerns(n) {
			j.Detector.Probe(n)
		}
	}
}

// concerns reports whether a neighbor is told the word. Its end goes only to those who have yet to hear of that.
func (d *drift) concerns(n *overlay.Neighbor) bool {
	return d.intact() && (d.Holds() || n.Adrift || n.Apart.Get().Near && d.Turn >= wire.LastTurn)
}

// hear takes in a neighbor's word.
func (d *drift) hear(j *Join, n *overlay.Neighbor, word wire.Drift) {
	n.Adrift = word.Holds()
	d.take(j, word)
}

// ofAnotherFleet reports whether a neighbor has been acknowledged without this gateway, and has not said that it is adrift.
func ofAnotherFleet(n *overlay.Neighbor) bool { return !n.Joining && !n.Fellow && !n.Adrift }

func missesATie(n *overlay.Neighbor) bool { return n.Apart.Get().Near && !n.Joining }

// review raises the word, or takes it back. gaveUp says that this gateway has ceased to wait for its seeds.
func (d *drift) review(j *Join, gaveUp bool) {
	d.forgetJunk()
	knocks, own := &j.Contacts.Knocks, j.Self.ID
	silent := (gaveUp || d.Holds() && d.Source == own) && knocks.ReachedNoSeed()
	switch {
	case d.Turn >= wire.LastTurn || len(j.Table.Neighbors) == 0:
		return
	case (d.Holds() || slices.ContainsFunc(j.Table.Neighbors, missesATie)) && j.Self.Joined && j.Fleet.Whole():
		d.take(j, wire.Drift{Turn: wire.LastTurn})
	case d.Holds() && d.Source == own && !silent:
		d.take(j, wire.Drift{Turn: d.Turn + 1})
	case !d.Holds() && silent && !j.founding.counted && (d.Turn > 0 || !slices.ContainsFunc(j.Table.Neighbors, ofAnotherFleet)):
		d.take(j, wire.Drift{Turn: d.Turn + 1, Source: own})
	}
	if d.Holds() && silent {
		knocks.RetrySilentSeeds(safety.StrandedEvery) // the whole fleet's mark waits for that
	}
}

// Adrift reports whether some gateway of this fleet has given up all its seeds. Nobody waits for them then, but all mark their answers.
// Those who did not wait, as one without seeds does not, may have founded the fleet before that gateway has said so.
func (j *Join) Adrift() bool {
	f, now := &j.founding, j.Self.Now
	return f.drift.marks(now) || j.Self.Joined && !f.metFleet && f.stranded.left(now) > 0
}
