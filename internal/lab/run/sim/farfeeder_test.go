package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// All of the crowd went to one collector, which had a narrow link, and so did each retry.
func TestACrowdForAFarFeederIsAnsweredWithinThreeAttempts(t *testing.T) {
	t.Parallel()
	const size, members, attempts = 120, 40, 3
	f := fleet{NewWorld(Settings{Seed: 1}), t}
	for i := range size {
		profile := FieldLink
		switch {
		case i < members:
			profile.DelayMs = 320
		case i < 2*members:
			profile.KbitS = 64
		}
		f.Add(skipplus.ID((i+1)*idSpacing), profile)
	}
	nodes := f.Nodes()
	f.must(f.Converge(nodes))
	f.RunFor(10 * time.Second)

	refused, again := 0, make([]func(*Call), attempts)
	// The bounds decide who collects a range. These make that a gateway on a radio.
	model := *RangeCall(skipplus.Range{From: 0, To: nodes[members-1].ID() + 8})
	for made := range again {
		again[made] = func(call *Call) {
			if call.Answer.Outcome == search.Complete {
				return
			}
			if made == attempts-1 {
				refused++
				return
			}
			retry := model
			retry.Done = again[made+1]
			call.Origin.Ask(f.Now()+200*time.Millisecond, &retry)
		}
	}
	model.Done = again[0]
	calls := f.schedule(8*time.Second, 100, nodes[2*members:], model)
	f.RunFor(20 * time.Second)
	if refused > 0 {
		t.Errorf("%d of %d clients were refused", refused, len(calls))
	}
}

// DNS asks for more than a collector lists, so each of its queries called every member.
func TestACrowdWithALargeLimitSparesAFeedersNarrowMember(t *testing.T) {
	t.Parallel()
	const size, members = 90, 20
	f := fleet{NewWorld(Settings{Seed: 1}), t}
	for i := range size {
		profile := FieldLink
		if i == members/2 {
			profile.KbitS = 64
		}
		f.Add(skipplus.ID((i+1)*idSpacing), profile)
	}
	nodes := f.Nodes()
	f.must(f.Converge(nodes))
	model := *RangeCall(skipplus.Range{From: 0, To: nodes[members-1].ID() + 1})
	model.Limit = search.MaxLimit
	f.mustMostlyGet(search.Complete, 0, f.finish(f.schedule(12*time.Second, 200, nodes[members:], model)))
}
