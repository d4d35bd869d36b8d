package veto_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const bridge = 500

// bereft has lost some neighbors a second ago.
func bereft(lost ...skipplus.ID) *rig {
	r := newRig()
	for _, id := range lost {
		r.lose(id)
	}
	r.wait(time.Second)
	return r
}

// testimony has the bridge say that it heard some gateways a while ago, and the stranger, whom this one never held.
func (r *rig) testimony(m wire.Testimony, ago time.Duration, heard ...skipplus.ID) {
	for _, id := range append([]skipplus.ID{stranger}, heard...) {
		m.Heard = append(m.Heard, wire.Named{ID: id, Ago: wire.SpanOf(ago)})
	}
	r.OnTestimony(repairtest.From(bridge), &m)
}

// testifyTwice has the bridge hear some gateways before their first direct tries, and after them.
func (r *rig) testifyTwice(heard ...skipplus.ID) {
	r.testimony(wire.Testimony{}, 0, heard...)
	r.review()
	r.wait(step)
	r.review()
	r.testimony(wire.Testimony{}, 0, heard...)
}

func (r *rig) pleas(period time.Duration, each func()) []repairtest.Sent[*wire.Plea] {
	for range period / step {
		r.wait(step)
		each()
		r.review()
	}
	return slices.DeleteFunc(repairtest.Only[*wire.Plea](r.Take()), func(s repairtest.Sent[*wire.Plea]) bool { return s.To != bridge })
}

func idle() {}

func TestTestimonyIsLodgedOnlyOnProofOfABlock(t *testing.T) {
	lost := right[0]
	for name, c := range map[string]struct {
		hear func(*rig)
		want bool
	}{
		"it is heard again":             {func(r *rig) { r.testifyTwice(lost) }, true},
		"it was heard once, and died":   {func(r *rig) { r.testimony(wire.Testimony{}, 0, lost) }, false},
		"a weak way has heard it once":  {func(r *rig) { r.testimony(wire.Testimony{Weak: true}, 0, lost) }, true},
		"it was heard before its death": {func(r *rig) { r.testimony(wire.Testimony{Weak: true}, time.Second, lost) }, false},
		"nobody that it lists was lost": {func(r *rig) { r.testimony(wire.Testimony{Weak: true}, 0, right[1]) }, false},
		"another has the proof":         {func(r *rig) { r.testimony(wire.Testimony{Proved: true}, 0) }, true},
		"its fade has ended":            {func(r *rig) { r.testifyTwice(lost); r.Befriend(lost) }, false},
		"it answers a direct try": {func(r *rig) {
			r.testifyTwice(lost)
			r.OnTestimony(repairtest.From(lost), &wire.Testimony{})
		}, false},
		"this gateway lags": {func(r *rig) { r.Self.Lag = step; r.testifyTwice(lost) }, false},
	} {
		r := bereft(lost)
		c.hear(r)
		if named := r.pass(safety.VetoEvery, idle); slices.Contains(named, stranger) != c.want {
			t.Errorf("%s: it named %d", name, named)
		}
	}
}

func TestAPoorLinkIsTakenForABlockOnlyOnceThatHasLasted(t *testing.T) {
	r := newRig()
	for _, narrow := range right[:2] {
		r.Neighbor(narrow).Slowed = true
		r.lose(narrow)
	}
	r.wait(time.Second)
	heard := func() { r.testimony(wire.Testimony{}, 0, right[:2]...) }
	if named := r.pass(safety.VetoEvery-step, heard); slices.Contains(named, stranger) {
		t.Errorf("it named %d at once", named)
	}
	if named := r.pass(safety.VetoEvery, heard); !slices.Contains(named, stranger) || r.Covers(right[0]+1, r.Self.Now, base.LongAgo) {
		t.Errorf("it should name them all, and open no hole; it named %d", named)
	}
}

func TestAHoleOpensAroundTwoBlockedGatewaysAndNotAroundOne(t *testing.T) {
	for count, want := range map[int]bool{1: false, 2: true} {
		r := bereft(right[:count]...)
		r.testifyTwice(right[:count]...)
		if r.pass(2*step, idle); r.Covers(right[0]+1, r.Self.Now, base.LongAgo) != want {
			t.Errorf("around %d, a hole: %v", count, !want)
		}
	}
}

func TestVetoesOutlastTheSilenceOfAWeakBridge(t *testing.T) {
	for _, c := range []struct {
		bridge        wire.Testimony
		stood, silent time.Duration
		want          bool
	}{
		{wire.Testimony{}, 10 * time.Second, 7 * time.Second, false},
		{wire.Testimony{Weak: true}, time.Second, 9 * time.Second, false},
		{wire.Testimony{Weak: true, Every: wire.SpanOf(2 * time.Second)}, time.Second, 9 * time.Second, true},
		{wire.Testimony{Weak: true}, 10 * time.Second, 13 * time.Second, true},
		{wire.Testimony{Weak: true}, time.Minute, safety.LongestVeto + step, false},
	} {
		r := bereft(right[0])
		r.pass(c.stood, func() { r.testimony(c.bridge, 0, right[0]) })
		if r.pass(c.silent, idle); r.Names(stranger) != c.want {
			t.Errorf("%+v: the veto stands: %v", c, !c.want)
		}
	}
}

func TestWordOfALostGatewayIsFollowedUpWithPleas(t *testing.T) {
	for id, want := range map[skipplus.ID]bool{right[0]: true, right[1]: false, stranger: false} {
		r := bereft(right[0])
		r.OnWord(coretest.Peer(id), coretest.Peer(bridge).Address, 0)
		if asked := repairtest.Receivers(r.pleas(safety.VetoEvery, idle)); slices.Contains(asked, bridge) != want {
			t.Errorf("after word of %d it asked %d", id, asked)
		}
		if r.pleas(safety.VetoLasts, idle); len(r.pleas(safety.VetoLasts, idle)) > 0 {
			t.Error("it goes on pleading unanswered")
		}
	}
}

func TestAnotherPleadsOnceTheRenewalsStop(t *testing.T) {
	r := bereft(right[0])
	renew := func() { r.told(right[0], 0, wire.Veto{Bridged: true, Bridge: coretest.Peer(bridge).Address}) }
	if sent := r.pleas(safety.VetoLasts, renew); len(sent) > 0 {
		t.Errorf("it added %d pleas to the bridge's load", len(sent))
	}
	if len(r.pleas(safety.VetoLasts-time.Second, idle)) == 0 {
		t.Error("it lets the veto lapse")
	}
}

func TestWordFromAcrossACutCoversAllThatWereLost(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		r := bereft(right[0])
		r.CutOff = func() bool { return cutOff }
		r.pass(4*step, func() { r.OnWord(coretest.Peer(right[0]), coretest.Peer(bridge).Address, 0) })
		if now := r.Self.Now; r.Covers(left[0]+1, now-time.Minute, base.LongAgo) != cutOff || r.Covers(left[0]+1, now, now) {
			t.Errorf("cut off %v: it should cover just those that have not answered since", cutOff)
		}
	}
}

func TestAWallsVetoOpensAHoleWhereverANamedGatewayWasLost(t *testing.T) {
	for _, walled := range []bool{false, true} {
		r := bereft(right[0])
		if r.told(right[0], 0, wire.Veto{Bridged: true, Walled: walled}); r.Covers(right[0]+1, r.Self.Now, base.LongAgo) != walled {
			t.Errorf("walled %v, a hole: %v", walled, !walled)
		}
	}
}

func TestInASmallFleetTestimonyVetoesAWantedGatewayThatWasNeverHeld(t *testing.T) {
	r := newRig()
	r.Self.Listed = 10
	if r.testimony(wire.Testimony{}, 0, right[0]); !r.Names(stranger) || r.Names(right[0]) {
		t.Errorf("it names %d", slices.Collect(r.All()))
	}
}

func TestAHealOpensNoHole(t *testing.T) {
	r := bereft(right[:3]...)
	r.CutOff = func() bool { return true }
	r.testimony(wire.Testimony{}, 0, right[:3]...)
	r.OnTestimony(repairtest.From(right[0]), &wire.Testimony{})
	if r.pass(time.Second, idle); r.Covers(right[1]+1, r.Self.Now, base.LongAgo) {
		t.Error("those that have yet to answer pass for a wall")
	}
}

func TestNoVerdictIsLeftToOutrunTheProof(t *testing.T) {
	for _, unpaced := range []bool{false, true} {
		r := bereft(right[0])
		if r.testimony(wire.Testimony{Weak: true, Unpaced: unpaced}, 0, right[0]); !r.Names(right[0]) || r.Names(stranger) != unpaced {
			t.Errorf("unpaced %v: it names %d at once", unpaced, slices.Collect(r.All()))
		}
	}
}

func TestWordFromAcrossACutHoldsLongerAsTheCutAges(t *testing.T) {
	for _, c := range []struct {
		stood, silent time.Duration
		want          bool
	}{{time.Second, 2 * safety.VetoLasts, true}, {time.Second, 13 * time.Second, false}, {time.Minute, 13 * time.Second, true}, {time.Minute, safety.LongestVeto + step, false}} {
		r := bereft(right[0])
		r.CutOff = func() bool { return true }
		r.pass(c.stood, func() { r.OnWord(coretest.Peer(right[0]), coretest.Peer(bridge).Address, 0) })
		if r.pass(c.silent, idle); r.Stranded() != c.want {
			t.Errorf("%+v: it is stranded: %v", c, !c.want)
		}
		r.CutOff = func() bool { return false }
		if r.pass(step, idle); r.Stranded() {
			t.Errorf("%+v: that outlasts the cut", c)
		}
	}
}

func TestVetoesAreLodgedWithinAFadeOfTheFirstWordAcrossABlock(t *testing.T) {
	r := bereft(right[0])
	r.OnWord(coretest.Peer(right[0]), coretest.Peer(bridge).Address, 0)
	for range safety.LongestFade/step - 2 { // the bridge and the way there take a step each
		if len(r.pleas(step, idle)) > 0 {
			r.testimony(wire.Testimony{}, 0, right[0])
		}
	}
	if !r.Names(stranger) {
		t.Errorf("it names %d", slices.Collect(r.All()))
	}
	asked := newRig()
	asked.plea(stranger, right[0], false)
	if told := repairtest.Receivers(asked.testifies(step, idle)); !slices.Contains(told, stranger) {
		t.Errorf("the bridge has told %d", told)
	}
}

func TestInASmallFleetOneTestimonyHoldsNoDeadAndNoStrangerForLong(t *testing.T) {
	r := bereft(right[0])
	r.Self.Listed = 10
	if r.testimony(wire.Testimony{Weak: true}, time.Second, right[:2]...); r.Names(right[0]) || r.Names(right[1]) {
		t.Errorf("it names %d", slices.Collect(r.All()))
	}
	r.Take()
	if named := r.pass(safety.VetoLasts+step, idle); len(named) > 0 || r.Names(stranger) || r.Covers(right[0], r.Self.Now, base.LongAgo) {
		t.Errorf("with no proof it renewed %d, and still names %d", named, slices.Collect(r.All()))
	}
}

func TestAPoorLinkNeedsNoLongerProofWhereTheBridgeSeesAWall(t *testing.T) {
	r := newRig()
	r.Neighbor(right[0]).Slowed = true
	r.lose(right[0])
	r.wait(time.Second)
	r.testimony(wire.Testimony{Walled: true}, 0, right[0])
	if named := r.pass(3*step, idle); !slices.Contains(named, stranger) {
		t.Errorf("it named %d", named)
	}
}

func TestATieOutlastsTheRestOfAWayThatCanSeldomTestify(t *testing.T) {
	for every, want := range map[time.Duration]bool{step: false, 2 * time.Second: true} {
		r := bereft(right[:2]...)
		r.forgetInViews(right[:2]...)
		r.pass(safety.LongestVeto, func() { r.testimony(wire.Testimony{Walled: true, Every: wire.SpanOf(every)}, 0, right[:2]...) })
		if !r.Tied() {
			t.Fatal("it has no tie")
		}
		if r.pass(2*safety.LongestVeto, idle); r.Tied() != want {
			t.Errorf("30 s after the word of a way that testifies every %v, a tie: %v", every, !want)
		}
		if r.pass(2*safety.LongestVeto, idle); r.Tied() {
			t.Errorf("the tie of a way that testifies every %v does not lapse", every)
		}
	}
}
