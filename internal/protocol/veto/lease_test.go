package veto_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// miss has a neighbor miss a try, and be accused.
func (r *rig) miss(id skipplus.ID) {
	n, c := r.Neighbor(id), peer.Conditions{Now: r.Self.Now, Link: new(peer.OwnLink)}
	trial := c.Trial(&n.Watch)
	trial.Try(&r.Self, 0)
	trial.Doubt(0, nil)
	trial.Called(0)
}

// lose has it leave at once too.
func (r *rig) lose(id skipplus.ID) {
	n := r.Neighbor(id)
	r.miss(id)
	r.PresumedDead(n)
	r.Table.Remove(n, overlay.Silent)
}

// told has a neighbor pass on a veto, with the flags of a model.
func (r *rig) told(id skipplus.ID, ago time.Duration, m wire.Veto) {
	m.Lasts, m.Named = wire.SpanOf(safety.VetoLasts), []wire.Named{{ID: id, Ago: wire.SpanOf(ago)}}
	r.OnVeto(repairtest.From(left[0]), &m, func(skipplus.Range) bool { return true })
}

func (r *rig) wait(period time.Duration) { r.Self.Now += period }

func TestWordFromBeforeTheSilenceHoldsUpNoDenial(t *testing.T) {
	r, dead := newRig(), right[0]
	r.lose(dead)
	r.wait(safety.Verdict)
	if r.told(dead, safety.Verdict+step, wire.Veto{}); r.Names(dead) {
		t.Error("it outlasts the trial")
	}
	if r.told(dead, step, wire.Veto{}); !r.Names(dead) {
		t.Error("later word is ignored")
	}
}

func TestNoSilenceRefutesAVetoThatClaimsNoHearing(t *testing.T) {
	r, missed, answering := newRig(), right[0], right[1]
	r.lose(missed)
	r.told(missed, time.Second, wire.Veto{Untried: true})
	r.told(answering, time.Second, wire.Veto{Untried: true})
	if !r.Names(missed) || r.Names(answering) {
		t.Errorf("it holds for the missed: %v, and for one that answers: %v", r.Names(missed), r.Names(answering))
	}
}

func TestARestartedNeighborIsHandedTheVetoes(t *testing.T) {
	r, restarted := newRig(), right[0]
	r.hear(stranger, 0, 0)
	r.wait(step)
	r.Neighbor(restarted).Joining = true
	r.OnEcho(r.Neighbor(restarted))
	r.OnEcho(r.Neighbor(right[1]))
	if told := repairtest.Receivers(repairtest.Only[*wire.Veto](r.Take())); !slices.Equal(told, []skipplus.ID{restarted}) {
		t.Errorf("they went to %d", told)
	}
}

func TestTheQuickSideLodgesForADistantWitness(t *testing.T) {
	for slowest, want := range map[time.Duration]bool{safety.UsualRoundTrip: false, safety.LongestRoundTrip: true} {
		r, missed := newRig(), right[0]
		r.Neighbor(missed).Synced(r.Self.Now, &wire.Sync{Slowest: uint8(slowest / wire.SlackUnit)})
		r.lose(missed)
		if told := repairtest.Only[*wire.Veto](r.Take()); len(told) > 0 != want {
			t.Errorf("with a witness at %v it told %d", slowest, len(told))
		}
		if r.wait(safety.Witness(safety.Fade, slowest) + step); r.Names(missed) {
			t.Error("the veto outlasts the trial")
		}
	}
}

func TestNoDenialIsTakenOfAGatewayThatRunsBehindABlock(t *testing.T) {
	r := newRig()
	r.told(stranger, 0, wire.Veto{})
	for id, want := range map[skipplus.ID]bool{stranger: true, stranger + 1: false} {
		if r.Contradicts(&wire.Report{Finding: wire.Result, Range: skipplus.Only(id)}) != want {
			t.Errorf("the denial of %d is contradicted: %v", id, !want)
		}
	}
}

func TestAYoungHoleIsBriefAndSparesEarlierDeaths(t *testing.T) {
	r, anchor := newRig(), right[0]
	r.lose(anchor)
	r.wait(time.Second)
	began := r.Self.Now
	if r.told(anchor, 0, wire.Veto{Beyond: true}); r.Covers(stranger, began-safety.Verdict, base.LongAgo) {
		t.Error("it covers one that was lost well before")
	}
	for _, sent := range repairtest.Only[*wire.Veto](r.Take()) {
		if m := sent.Message; m.Beyond && m.Lasts.Duration() > safety.Verdict {
			t.Errorf("it is passed on for %v", m.Lasts.Duration())
		}
	}
	if r.wait(safety.YoungHole); r.Covers(stranger, began, base.LongAgo) {
		t.Error("it stands without a renewal")
	}
}

func TestAHoleSparesAGatewayThatHasAnsweredSinceTheWallBegan(t *testing.T) {
	r := newRig()
	now := r.Self.Now
	r.told(stranger, 0, wire.Veto{Beyond: true, Age: wire.SpanOf(10 * time.Second)})
	for ago, want := range map[time.Duration]bool{5 * time.Second: false, 15 * time.Second: true} {
		if r.Covers(stranger+1, now, now-ago) != want {
			t.Errorf("one that answered %v ago is covered: %v", ago, !want)
		}
	}
}
