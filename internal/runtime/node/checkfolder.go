package node

import (
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

const (
	// So many neighbors are asked, and as many of those that the folder and the fleet both list.
	maxReferees = 8
	// refereeTimeout allows for the slowest link.
	refereeTimeout = 10 * time.Second
)

// checkFolder drives a [recorder.FolderCheck] to its end, unless the node stops or another doubt replaces this first.
func (n *Node) checkFolder(d *doubt) {
	check := recorder.NewFolderCheck(clock.Now(), recorder.DoubtedFolder{Tags: d.lineage.Tags, Size: d.size, Stayed: d.stayed})
	for n.turn(func() {}) {
		present, _, open := n.heritage.read()
		if open != d {
			return
		}
		survey := n.surveyFleet(d)
		survey.Present = present.Tags
		check.Step(clock.Now(), survey)
		ready := check.Ready()
		switch ready.Owner {
		case recorder.OwnFleet:
			n.log.Info("the data folder is this fleet's, though the key or authority has changed")
			n.acceptFolder(d)
			n.takeBackStrays()
		case recorder.OtherFleet:
			if err := n.rejectFolder(d, ready.FleetTags); err != nil {
				n.log.Warn("cannot set another fleet's files aside", "error", err)
				ready.WakeAt = clock.Now() + failedSavePause
			}
		case recorder.UnknownOwner:
		}
		time.Sleep(ready.WakeAt - clock.Now())
	}
}

func (n *Node) surveyFleet(d *doubt) (s recorder.Survey) {
	var fleet gateway.Roster
	var neighbors, companions []skipplus.ID
	n.call(func() {
		s.Joined = n.seen.joined && !n.closing && !n.paused && n.core.RosterTrusted()
		if !s.Joined {
			return
		}
		fleet, s.CutOff, s.LacksFleet = n.core.Roster(), n.core.CutOff(), !d.stayed && n.core.MayLackFleet()
		for _, neighbor := range n.core.Status(n.now).Neighbors {
			neighbors = append(neighbors, neighbor.ID)
		}
	})
	if !s.Joined {
		return s
	}
	for id := range d.roster.Known.Within(skipplus.WholeLine) {
		if fleet.Known.Has(id) && id != n.id {
			companions = append(companions, id)
		}
	}
	s.Listed, s.Shared = fleet.Known.Len(), 1+len(companions)
	asked := slices.Compact(slices.Sorted(slices.Values(slices.Concat(drawReferees(neighbors), drawReferees(companions)))))
	answers := make(chan search.Answer)
	for _, id := range asked {
		go func() { answers <- n.question(id) }()
	}
	for range asked {
		if a := <-answers; a.Condition != nil {
			s.Referees = append(s.Referees, recorder.Referee{Heritage: a.Condition.Heritage, Companion: d.roster.Known.Has(a.Gateway.ID)})
		} else if a.Outcome != search.NotFound {
			s.Unanswered++
		}
	}
	return s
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
