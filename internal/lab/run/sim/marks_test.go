package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// answersAbout returns every other gateway's lookup of one, and its list of them all.
func answersAbout(subject *Node, nodes []*Node) (answers []search.Answer) {
	for _, origin := range except(nodes, subject) {
		answers = append(answers, origin.Lookup(subject.ID()), origin.Range(skipplus.WholeLine))
	}
	return answers
}

func TestAGatewayIsMarkedRelayedJustWhileItNeedsARelay(t *testing.T) {
	f, nodes := convergedFleet(t, 40)
	blocked := nodes[10]
	mustMark := func(want bool) {
		t.Helper()
		for _, answer := range answersAbout(blocked, nodes) {
			if answer.Outcome == search.Retry || slices.Contains(answer.Relayed, blocked.ID()) != want || answer.Translated != nil {
				t.Fatalf("want the mark %t, got %+v", want, answer)
			}
		}
	}
	f.RunFor(30 * time.Second)
	mustMark(false)
	unblock := f.Block(nodes[11:13], []*Node{blocked})
	f.RunFor(time.Minute)
	mustMark(true)
	unblock()
	f.RunFor(time.Minute)
	mustMark(false)
}

// Only one gateway of the site can be reached from outside. Those that have no neighbor outside need no relay.
func TestFewGatewaysOfAnUnreachableSiteLackTheMark(t *testing.T) {
	f, nodes := convergedFleet(t, 40)
	site, others := nodes[1:20], nodes[20:]
	f.Block(others, site)
	f.RunFor(time.Minute)
	var unmarked []error
	for _, n := range site {
		answer := others[0].Lookup(n.ID())
		if answer.Outcome != search.Found {
			t.Errorf("%v is %v", n.ID(), answer.Outcome)
		} else if !slices.Contains(answer.Relayed, n.ID()) {
			unmarked = append(unmarked, fmt.Errorf("%v has no mark", n.ID()))
		}
	}
	knownbug.AtMost(t, "r083-address-that-works-only-at-its-site", knownbug.Rate{Most: 4, Of: len(site)}, unmarked)
}

func TestOnlyAGatewayAtAnAddressThatItsMachineLacksIsMarkedTranslated(t *testing.T) {
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: 1}, 40)
	for _, n := range nodes[10:12] {
		n.Config.Address, n.Config.Machine = f.Address(999), innerMachine{f.Address(999)}
	}
	hidden := nodes[10]
	nodes[11].Config.Advertise = nodes[11].Address()
	for _, n := range nodes {
		n.Start(nodes[0].Address(), nodes[1].Address())
	}
	f.RunFor(repairLimit)
	for _, answer := range answersAbout(hidden, nodes) {
		if !slices.Equal(answer.Translated, []skipplus.ID{hidden.ID()}) {
			t.Fatalf("got %+v", answer)
		}
	}
}

// Each restart has neighbors try the gateway through relays, and so leaves paths that no block needs.
func TestNoAnswerIsMarkedRelayedInARolloutWithNoBlock(t *testing.T) {
	f, nodes := convergedFleet(t, 40)
	answers, marked := 0, 0
	for turn, n := range nodes[2:] {
		if turn%2 == 0 {
			n.PowerCut()
		} else {
			n.Stop()
		}
		for step := range 40 {
			if step == 1+turn%16 {
				n.Start(nodes[0].Address())
			}
			nodes[step%2].Lookup(n.ID())
			if answers++; len(nodes[step%2].Range(skipplus.WholeLine).Relayed) > 0 {
				marked++
			}
			f.RunFor(100 * time.Millisecond)
		}
	}
	if marked > 0 {
		t.Errorf("%d of %d lists have the mark", marked, answers)
	}
}
