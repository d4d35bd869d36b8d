package node

import (
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A hearing looks every hearingPause whether the gateway is ready. After referees have left it open, it waits for longer.
	hearingPause, openHearingPause = 500 * time.Millisecond, 5 * time.Second
	// A verdict must come so often in a row, since spares may meet one another a moment before their fleet.
	verdictRounds = 3
	// So many neighbors are asked, and as many of those that the folder and the fleet both list.
	maxReferees = 8
	// refereeTimeout allows for the slowest link.
	refereeTimeout = 10 * time.Second
	// hearingLasts is how long silent seeds and a cut put the verdict off, as they also mark answers for a day.
	hearingLasts = 24 * time.Hour
)

type verdict int

const (
	undecided verdict = iota
	ownFolder
	foreignFolder
)

// evidence is what one round of a hearing has found.
type evidence struct {
	// The fleet's roster has listed ids, and the folder's has shared of those.
	listed, shared int
	// cutOff and lacksFleet say that this gateway may not be seeing the fleet: by its count, and by its seeds.
	cutOff, lacksFleet bool
	// overdue: neither counts any longer.
	overdue    bool
	referees   []referee
	unanswered int
}

// referee is another gateway's word. A companion is one that the folder lists.
type referee struct {
	wire.Heritage
	companion bool
}

// fleetTags name the keys and authorities that the referees have had.
func (e evidence) fleetTags() (tags []uint32) {
	for _, w := range e.referees {
		tags = append(tags, w.Tags...)
	}
	return tags
}

// judge accepts a folder wherever nobody can tell, since a false dark gateway can be retired, and a lost one is never seen.
func (d *doubt) judge(e evidence) verdict {
	some := func(is func(referee) bool) bool { return slices.ContainsFunc(e.referees, is) }
	switch {
	case some(func(w referee) bool { return d.lineage.Has(w.Tags) }):
		return ownFolder
	case e.cutOff && !e.overdue, 4*e.unanswered > len(e.referees):
		return undecided
	case 2*e.shared > e.listed, // All have been given a new key at once.
		some(func(w referee) bool { return w.companion && len(w.Tags) == 0 }),
		!some(func(w referee) bool { return len(w.Tags) > 0 }):
		// A few that visit a bench may outnumber it, though it is far smaller than their fleet.
		if e.overdue || !e.lacksFleet && (d.stayed || 2*e.listed >= d.size) && !some(func(w referee) bool { return w.Unsure }) {
			return ownFolder
		}
	case some(func(w referee) bool { return !w.companion && !w.Unsure && len(w.Tags) > 0 }):
		return foreignFolder
	}
	return undecided
}

// hear settles a doubt about the folder, unless the node stops or another replaces it first.
func (n *Node) hear(d *doubt) {
	began, last, rounds := Clock(), undecided, 0
	for n.turn(func() {}) {
		present, _, open := n.heritage.read()
		if open != d {
			return
		}
		found, pause := undecided, hearingPause
		e, ready := n.gatherEvidence(d)
		if ready {
			e.overdue = Clock()-began > hearingLasts
			if found = d.judge(e); found == undecided {
				pause = openHearingPause
			}
		}
		if found != last {
			last, rounds = found, 0
		}
		switch rounds++; {
		case d.lineage.Has(present.Tags), found == ownFolder && rounds >= verdictRounds:
			n.log.Info("the data folder is this fleet's, though the key or authority has changed")
			n.acceptFolder(d)
			n.takeBackStrays()
		case found == foreignFolder && rounds >= verdictRounds:
			if err := n.rejectFolder(d, e.fleetTags()); err != nil {
				n.log.Warn("cannot set another fleet's files aside", "error", err)
				pause = failedSavePause
			}
		}
		time.Sleep(pause)
	}
}

// gatherEvidence reports false until the gateway has joined, and has the fleet's roster.
func (n *Node) gatherEvidence(d *doubt) (e evidence, ready bool) {
	var fleet gateway.Roster
	var neighbors, companions []skipplus.ID
	n.call(func() {
		if ready = n.seen.joined && !n.closing && !n.paused && n.core.RosterTrusted(); !ready {
			return
		}
		fleet, e.cutOff, e.lacksFleet = n.core.Roster(), n.core.CutOff(), !d.stayed && n.core.MayLackFleet()
		for _, neighbor := range n.core.Status(n.now).Neighbors {
			neighbors = append(neighbors, neighbor.ID)
		}
	})
	if !ready {
		return e, false
	}
	for id := range d.roster.Known.Within(skipplus.WholeLine) {
		if fleet.Known.Has(id) && id != n.id {
			companions = append(companions, id)
		}
	}
	e.listed, e.shared = fleet.Known.Len(), 1+len(companions)
	asked := slices.Compact(slices.Sorted(slices.Values(slices.Concat(drawReferees(neighbors), drawReferees(companions)))))
	answers := make(chan search.Answer)
	for _, id := range asked {
		go func() { answers <- n.question(id) }()
	}
	for range asked {
		if a := <-answers; a.Condition != nil {
			e.referees = append(e.referees, referee{a.Condition.Heritage, d.roster.Known.Has(a.Gateway.ID)})
		} else if a.Outcome != search.NotFound {
			e.unanswered++
		}
	}
	return e, true
}

func drawReferees(ids []skipplus.ID) []skipplus.ID {
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids[:min(len(ids), maxReferees)]
}

// question looks a gateway up, and adds its condition to the answer.
func (n *Node) question(id skipplus.ID) search.Answer {
	answers := make(chan search.Answer, 1)
	take := func(a search.Answer) { answers <- a }
	n.Lookup(search.LookupRequest{ID: id, Timeout: refereeTimeout}, take)
	found := <-answers
	if found.Outcome == search.Found {
		n.Inquire(gateway.InquiryRequest{Gateway: found.Gateway, Timeout: refereeTimeout}, take)
		found.Condition = (<-answers).Condition
	}
	return found
}
