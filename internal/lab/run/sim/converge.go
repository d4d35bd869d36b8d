package sim

import (
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

const (
	convergeLimit = 90 * time.Second
	// refusalLimit is how long a warm-up waits for ranges to be served.
	refusalLimit = 15 * time.Second
	// calmPeriod lets the tail of the repair traffic die away.
	calmPeriod = 5 * time.Second

	membersPerStretch = 32
)

// Converge starts the given gateways and brings them to the state of a fleet
// that has long been running: exact SKIP+, all joined, ranges complete, peers
// saved. To save time it gives them the roster, and plants the true neighbors, which they then prove.
func (w *World) Converge(nodes []*Node) error {
	return w.converge(nodes, func(expected *Expectation) error { return w.Settle(expected, convergeLimit) })
}

// warmUp is Converge for a run that is to be judged. It demands only that all have
// joined: a fleet whose links keep it inexact or refusing shows that on the record.
func (w *World) warmUp(nodes []*Node) error {
	return w.converge(nodes, func(expected *Expectation) error {
		unjoined := func(n *Node) bool { return !n.Status().Joined }
		if !w.RunUntil(convergeLimit, expected.Settled) && slices.ContainsFunc(nodes, unjoined) {
			return fmt.Errorf("not all joined after %v:\n%s", convergeLimit, expected.Differences())
		}
		if s := w.confirm(expected, patience(expected.Nodes), w.now+refusalLimit); s != nil && s.call.Answer.Outcome != search.Retry {
			return s.mismatch()
		}
		return nil
	})
}

// giveRosters puts the ids of all these gateways, which are in order, on the disk of each.
func giveRosters(nodes []*Node) {
	var ids []skipplus.ID
	for _, n := range nodes {
		ids = append(ids, n.ID())
	}
	all := rosterOf(ids)
	for _, n := range nodes {
		n.disk.roster = all
	}
}

func rosterOf(sorted []skipplus.ID) gateway.Roster {
	all, _ := roster.Set{}.With(sorted...)
	return gateway.Roster{Known: all, Renewed: all}
}

func (w *World) converge(nodes []*Node, settle func(*Expectation) error) error {
	expected := Expect(nodes)
	giveRosters(expected.Nodes)
	w.startPlanted(expected.Nodes, func(i int) (planted []contact.Planted) {
		for _, pointer := range expected.Neighbors(i) {
			planted = append(planted, contact.Planted{Pointer: pointer})
		}
		return planted
	})
	if err := settle(expected); err != nil {
		return err
	}
	w.RunFor(calmPeriod)
	w.eachOf(nodes, func(i int) {
		nodes[i].Save()
		nodes[i].disk.saves.Pause = recorder.LastSavePause
	})
	return nil
}

// Settle runs the world until an overlay has settled, and each stretch of the line has given a complete and true range.
func (w *World) Settle(expected *Expectation, limit time.Duration) error {
	deadline := w.now + limit
	if !w.RunUntil(limit, expected.Settled) {
		return fmt.Errorf("not settled after %v:\n%s", limit, expected.Differences())
	}
	timeout := patience(expected.Nodes)
	if s := w.confirm(expected, timeout, deadline); s != nil {
		return fmt.Errorf("settled, but after %v: %w", limit, s.mismatch())
	}
	return nil
}

// confirm asks for each stretch of the line until it is complete and true. It returns one that was not by the deadline, or nil.
func (w *World) confirm(expected *Expectation, timeout, deadline time.Duration) *stretch {
	if w.hasLeaves {
		return nil // ranges would wait for those, or list them
	}
	for open := tile(expected.Nodes); len(open) > 0; w.RunFor(time.Second) {
		for _, s := range open {
			s.call = RangeCall(s.ids)
			s.call.Timeout = timeout
			s.members[0].Ask(0, s.call)
		}
		for _, s := range open {
			w.Await(s.call)
		}
		if open = slices.DeleteFunc(open, (*stretch).confirmed); len(open) > 0 && w.now >= deadline {
			return open[0]
		}
	}
	return nil
}

// patience is the usual timeout, grown in proportion to a round trip of over a second.
func patience(nodes []*Node) time.Duration {
	return scenario.StretchFor(longestRoundTrip(nodes)).Of(gateway.DefaultTimeout)
}

func longestRoundTrip(nodes []*Node) time.Duration {
	var longest, second float64
	for _, n := range nodes {
		oneWayMs := n.link.Profile.DelayMs + n.link.Profile.JitterMs
		longest, second = max(longest, oneWayMs), max(second, min(longest, oneWayMs))
	}
	return 2 * time.Duration(longest+second) * time.Millisecond
}

// stretch is a part of the line, with the last request for it.
type stretch struct {
	ids     skipplus.Range
	members []*Node
	call    *Call
}

// tile cuts the whole line into stretches. A gateway that is alone may vouch for none.
func tile(sorted []*Node) (stretches []*stretch) {
	if len(sorted) < 2 {
		return nil
	}
	for members := range slices.Chunk(sorted, membersPerStretch) {
		s := &stretch{ids: skipplus.Range{To: skipplus.MaxID}, members: members}
		if last := len(stretches) - 1; last >= 0 {
			s.ids.From, stretches[last].ids.To = members[0].ID(), members[0].ID()-1
		}
		stretches = append(stretches, s)
	}
	return stretches
}

func (s *stretch) confirmed() bool {
	return s.call.Answer.Outcome == search.Complete &&
		slices.EqualFunc(s.call.Answer.Members, s.members, func(p wire.Pointer, n *Node) bool { return p == n.Pointer() })
}

func (s *stretch) mismatch() error {
	answer := &s.call.Answer
	return fmt.Errorf("range %v..%v from %v: %v (%s) with %d gateways, want complete with its %d",
		s.ids.From, s.ids.To, s.call.Origin.ID(), answer.Outcome, answer.Reason, len(answer.Members), len(s.members))
}
