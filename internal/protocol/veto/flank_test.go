package veto_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/veto"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// hiddenOne lies beyond all neighbors on the right, and never is the longest span.
const hiddenOne, never = 300, wire.Span(255)

func oneLoss(id skipplus.ID) veto.LostBeside {
	return func(s veto.Stretch) bool { return s.Beside(id) }
}

func (r *rig) hearHidden(m wire.Hidden) {
	m.Lasts, m.Subject = wire.SpanOf(safety.VetoLasts), coretest.Peer(hiddenOne)
	r.OnHidden(repairtest.From(left[0]), &m)
}

// echo has a neighbor answer a direct try.
func (r *rig) echo(id skipplus.ID) {
	r.wait(step)
	r.Neighbor(id).DirectAt = r.Self.Now
}

func TestALossBesideAHiddenGatewayWaitsForAnAnswerFromBetweenThem(t *testing.T) {
	lost, between := right[1], right[2]
	r := bereft(lost)
	if r.Shadows(lost) {
		t.Fatal("it waits with no word")
	}
	r.hearHidden(wire.Hidden{DirectAgo: never})
	if r.echo(right[0]); !r.Shadows(lost) {
		t.Error("an answer from its other side has released it")
	}
	r.WantFlanks(lost)
	if r.review(); !r.Probed(between) {
		t.Error("the one between them is not tried")
	}
	if r.echo(between); r.Shadows(lost) {
		t.Error("it waits, though one between them has answered")
	}
}

func TestWordOfAHiddenGatewayLapsesOrIsRefutedByOneTry(t *testing.T) {
	lost := right[3]
	r := bereft(lost)
	r.hearHidden(wire.Hidden{DirectAgo: never})
	if r.pass(safety.VetoLasts+step, idle); r.Shadows(lost) {
		t.Error("it outlasts its lease")
	}
	r.hearHidden(wire.Hidden{DirectAgo: never})
	r.WantFlanks(lost)
	r.review()
	if tried := repairtest.Receivers(repairtest.Only[*wire.Plea](r.Take())); !r.Shadows(lost) || !slices.Contains(tried, hiddenOne) {
		t.Fatalf("it waits: %v, and has tried %d", r.Shadows(lost), tried)
	}
	if r.OnTestimony(repairtest.From(hiddenOne), &wire.Testimony{}); r.Shadows(lost) {
		t.Error("it waits for one that answers directly")
	}
}

func TestAHiddenGatewayHoldsNoLossFromBeforeItsLastDirectAnswer(t *testing.T) {
	for ago, want := range map[time.Duration]bool{step: false, 2 * time.Second: true} {
		r := bereft(right[3])
		if r.hearHidden(wire.Hidden{DirectAgo: wire.SpanOf(ago)}); r.Shadows(right[3]) != want {
			t.Errorf("if that answered %v ago, a loss of a second ago waits: %v", ago, !want)
		}
	}
}

func TestAGatewayThatIsBlockedAloneHoldsNoDeathBesideIt(t *testing.T) {
	r := bereft(right[3])
	r.hearHidden(wire.Hidden{DirectAgo: never})
	if r.hearHidden(wire.Hidden{Alone: true}); r.Shadows(right[3]) {
		t.Error("it waits for one that hides nobody")
	}
}

func TestOnlyThoseWithALossBesideAHiddenGatewayPassItsWordOn(t *testing.T) {
	for lost, want := range map[skipplus.ID]bool{right[3]: true, right[0]: false} {
		r := bereft(lost)
		r.hearHidden(wire.Hidden{DirectAgo: never})
		r.ReviewHidden(oneLoss(lost))
		if told := len(repairtest.Only[*wire.Hidden](r.Take())) > 0; told != want {
			t.Errorf("having lost %d, it told others: %v", lost, told)
		}
	}
}

func TestAmongPoorLinksALossWaitsForBothFlanksButNotForEver(t *testing.T) {
	lost := right[1]
	bereftBesideSlow := func() *rig {
		r := newRig()
		r.Neighbor(lost).Synced(r.Self.Now, &wire.Sync{Neighbor: true, Wanted: true, Joined: true, Slowest: uint8(time.Second / wire.SlackUnit)})
		r.lose(lost)
		return r
	}
	r := bereftBesideSlow()
	if r.echo(right[0]); !r.Shadows(lost) {
		t.Error("one flank has released it")
	}
	if r.echo(right[2]); r.Shadows(lost) {
		t.Error("it waits, though both have answered")
	}
	r = bereftBesideSlow()
	if r.wait(safety.HoldDeadline); r.Shadows(lost) {
		t.Error("it waits past the deadline")
	}
}

func TestALaggardHasATurnToAnswerAfterItsFlanks(t *testing.T) {
	lost := right[1]
	for lag, want := range map[time.Duration]bool{0: false, time.Second: true} {
		r := newRig()
		r.Neighbor(lost).Synced(r.Self.Now, &wire.Sync{Neighbor: true, Wanted: true, Joined: true, Lag: uint8(lag / wire.SlackUnit)})
		r.lose(lost)
		r.pass(2*safety.LongestVeto, func() { r.hearHidden(wire.Hidden{DirectAgo: never}) })
		r.echo(right[2])
		if r.pass(safety.LongestFade, idle); r.Shadows(lost) != want {
			t.Errorf("with a lag of %v, it waits: %v", lag, !want)
		}
		if r.pass(time.Second, idle); r.Shadows(lost) {
			t.Errorf("with a lag of %v, it waits for a second turn", lag)
		}
	}
}

func TestATryThatWasLostLongBeforeALossDoesNotDateIt(t *testing.T) {
	r, lost := newRig(), right[1]
	r.miss(lost)
	r.echo(right[2])
	r.wait(safety.HoldDeadline)
	r.PresumedDead(r.Neighbor(lost))
	if r.hearHidden(wire.Hidden{DirectAgo: never}); !r.Shadows(lost) {
		t.Error("an answer from before the block has released it")
	}
}

func TestASuspectThatALaggardStillListsCountsAsHiddenForItsTurns(t *testing.T) {
	suspect, lost, way := right[2], right[1], left[0]
	for lag, want := range map[time.Duration]bool{0: false, time.Second: true} {
		r := newRig()
		r.Neighbor(way).Synced(r.Self.Now, &wire.Sync{Neighbor: true, Wanted: true, Joined: true, Lag: uint8(lag / wire.SlackUnit)})
		r.wait(step)
		r.lose(lost)
		r.miss(suspect)
		r.ReviewHidden(oneLoss(lost))
		if r.wait(safety.Verdict); r.Shadows(lost) != want {
			t.Errorf("with a lag of %v, the loss beside it waits: %v", lag, !want)
		}
		if r.wait(safety.HoldDeadline); r.Shadows(lost) {
			t.Errorf("with a lag of %v, it waits past the deadline", lag)
		}
	}
}
