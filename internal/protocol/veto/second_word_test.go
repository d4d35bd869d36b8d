package veto_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A storm's front kills many that have just come back from a fade, or have just been met through a relay.
// These tests keep each from passing for one that runs behind a block.

// tellsOfHidden reports whether a review has the neighbors told of a hidden gateway.
func (r *rig) tellsOfHidden(lost skipplus.ID) bool {
	r.ReviewHidden(oneLoss(lost))
	return len(repairtest.Only[*wire.Hidden](r.Take())) > 0
}

func TestOnlyAmongPoorLinksOneHearingMakesAGatewayHidden(t *testing.T) {
	heard, lost := right[3], right[2]
	for slowest, atOnce := range map[time.Duration]bool{0: false, time.Second: true} {
		r := newRig()
		r.Neighbor(heard).Synced(r.Self.Now, &wire.Sync{Neighbor: true, Wanted: true, Joined: true, Slowest: uint8(slowest / wire.SlackUnit)})
		r.lose(heard)
		r.lose(lost)
		r.wait(time.Second)
		if r.hear(heard, 0, 0); r.tellsOfHidden(lost) != atOnce {
			t.Errorf("beside a round trip of %v, the first hearing is told: %v", slowest, !atOnce)
		}
		r.wait(safety.VetoEvery)
		if r.hear(heard, 0, 0); !r.tellsOfHidden(lost) {
			t.Errorf("beside a round trip of %v, the second is not told", slowest)
		}
	}
}

func TestARelayedNeighborIsHiddenOnlyIfItOutlivesTheTestOfTheDirectWay(t *testing.T) {
	relayed, lost := right[3], right[2]
	r := bereft(lost)
	r.Neighbor(relayed).Echoed(r.Self.Now, 0)
	r.needRelay(relayed, bridge)
	if r.tellsOfHidden(lost) || !r.Probed(relayed) {
		t.Error("it should try that one again, and tell nobody yet")
	}
	r.wait(step)
	if r.Neighbor(relayed).Echoed(r.Self.Now, 0); !r.tellsOfHidden(lost) {
		t.Error("its second echo is not told")
	}
}

func TestAGatewayThatAnsweredAfterALossBoundsItEvenOnceItIsLostToo(t *testing.T) {
	lost, between := right[1], right[2]
	for after, want := range map[time.Duration]bool{0: true, safety.SameBlock: false} {
		r := bereft(lost)
		r.wait(after)
		r.echo(between)
		r.lose(between)
		r.lose(right[3])
		if r.hearHidden(wire.Hidden{DirectAgo: never}); r.Shadows(lost) != want {
			t.Errorf("if the one between them ran on for %v, the loss waits: %v", after, !want)
		}
		if !r.Shadows(lost + 1) {
			t.Errorf("if the one between them ran on for %v, it bounds a stranger, whose silence has no date", after)
		}
	}
}

func TestWordThatResumesHoldsNobodyUntilTheDirectWayHasBeenTriedAgain(t *testing.T) {
	r := bereft(right[:2]...)
	r.forgetInViews(right[:2]...)
	r.hearOfAnswer(right[0])
	r.pass(safety.Fade+2*step, idle)
	if r.pass(step, func() { r.hearOfAnswer(right[0]) }); r.Held(right[1]) {
		t.Error("the end of a cut holds the other")
	}
	if r.pass(time.Second, func() { r.hearOfAnswer(right[0]) }); !r.Held(right[1]) {
		t.Error("the tries have failed, and the other is not held")
	}
}

func TestNothingBeginsOnWordOfAGatewayThatItsWayMissesToo(t *testing.T) {
	for name, c := range map[string]struct {
		last wire.Testimony
		want bool
	}{"a sound way": {wire.Testimony{}, false}, "a full way": {wire.Testimony{Weak: true}, true}} {
		r := bereft(right[:2]...)
		r.testifyTwice(right[:2]...)
		r.wait(3 * step)
		r.testimony(c.last, 0)
		if r.pass(step, idle); r.Covers(right[0]+1, r.Self.Now, r.Self.Now-time.Minute) != c.want {
			t.Errorf("if %s leaves both out, a hole opens: %v", name, !c.want)
		}
	}
}

func TestAGatewayThatManyReachKeepsNoneOfTheDeadOfAFullWay(t *testing.T) {
	shunned := right[0]
	for helpers, want := range map[int]bool{1: true, len(left): false} {
		r := bereft(shunned)
		r.wait(safety.VetoLasts)
		testify := func() {
			heard := []wire.Named{{ID: shunned}, {ID: stranger, Ago: wire.SpanOf(safety.LongestVeto)}}
			r.OnTestimony(repairtest.From(bridge), &wire.Testimony{Weak: true, Heard: heard})
			for _, helper := range left[:helpers] {
				r.OnPoll(repairtest.From(helper), &wire.Sought{By: coretest.Peer(shunned), Answering: true, Poll: true})
			}
		}
		r.pass(2*safety.VetoLasts, testify)
		if named := r.pass(safety.VetoLasts, testify); slices.Contains(named, stranger) != want || !slices.Contains(named, shunned) {
			t.Errorf("with %d that reach it, it named %d", helpers, named)
		}
	}
}

func TestAmongPoorLinksARelayedNeighborIsTriedDirectlyUntilItAnswers(t *testing.T) {
	relayed, lost := coretest.Peer(right[3]), right[2]
	r := bereft(lost)
	r.Neighbor(relayed.ID).Synced(r.Self.Now, &wire.Sync{Neighbor: true, Wanted: true, Joined: true, Slowest: uint8(time.Second / wire.SlackUnit)})
	r.Port.LearnPath(relayed, coretest.Peer(bridge).Address)
	r.ReviewHidden(oneLoss(lost))
	if tried := repairtest.Receivers(repairtest.Only[*wire.Plea](r.Take())); !slices.Contains(tried, relayed.ID) {
		t.Errorf("it has tried %d", tried)
	}
	if r.OnTestimony(repairtest.From(relayed.ID), &wire.Testimony{}); r.Port.Relays(relayed.Address) {
		t.Error("it keeps the relay after a direct answer")
	}
}
