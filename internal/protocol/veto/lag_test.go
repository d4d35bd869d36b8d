package veto_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestOnlyTheFirstHopsOfAHoldTellEveryNeighbor(t *testing.T) {
	for hops, want := range map[uint8]int{1: len(all) - 1, 2: 6} {
		if told := newRig().hearHold(left[0], hops, 0, safety.VetoLasts); len(told) != want {
			t.Errorf("after %d hops it told %d", hops, len(told))
		}
	}
}

func TestAHoldAgesWhileItWaitsForTheProcessor(t *testing.T) {
	r := newRig()
	r.Self.NoteLag(time.Second)
	if told := r.hearHold(left[0], 1, 0, safety.VetoLasts); len(told) == 0 || told[0].Message.Lasts.Duration() > safety.VetoLasts-time.Second {
		t.Errorf("after a second's lag it told %+v", told)
	}
	r = newRig()
	r.Self.NoteLag(base.MaxLag)
	if told := r.hearHold(left[0], 1, 0, safety.VetoLasts); len(told) > 0 {
		t.Errorf("after a wait of unknown length it told %d", len(told))
	}
}

func TestANeighborThatLagsProvesNoTie(t *testing.T) {
	for lag, tied := range map[time.Duration]bool{0: true, time.Second: false} {
		r, far, way := newRig(), coretest.Peer(right[0]), coretest.Peer(left[0])
		r.Show(far.ID, stranger)
		for range 2 * safety.LongestVeto / step {
			r.Self.Now += step
			r.Neighbor(far.ID).Synced(r.Self.Now, &wire.Sync{Neighbor: true, Wanted: true, Joined: true, Lag: uint8(lag / wire.SlackUnit)})
			r.Port.LearnPath(far, way.Address)
			r.OnRelayed(far, way, 0)
			from := repairtest.From(far.ID)
			from.Via = way.Address
			r.OnAnswer(from)
			r.review()
			r.Take()
		}
		if r.Tied() != tied {
			t.Errorf("with a lag of %v, a tie: %v", lag, r.Tied())
		}
	}
}

func TestNeighborsThatLagShowNoWall(t *testing.T) {
	for lag, want := range map[time.Duration]bool{0: true, time.Second: false} {
		r := newRig()
		sent := r.testifies(safety.Verdict, func() {
			for i, id := range right {
				r.Neighbor(id).Synced(r.Self.Now, &wire.Sync{Neighbor: true, Wanted: true, Joined: true, Lag: uint8(lag / wire.SlackUnit)})
				r.plea(left[i], id, false)
			}
		})
		if walled := slices.ContainsFunc(sent, func(s repairtest.Sent[*wire.Testimony]) bool { return s.Message.Walled }); walled != want {
			t.Errorf("with a lag of %v, a wall: %v", lag, walled)
		}
	}
}

func TestAJoinerThatLagsKeepsAVetoToItself(t *testing.T) {
	for joined, want := range map[bool]int{true: len(all) - 1, false: 0} {
		r := newRig()
		r.Self.Joined = joined
		r.Self.NoteLag(time.Second)
		if told := r.hear(stranger, 0, 1); len(told) != want || !r.Names(stranger) {
			t.Errorf("joined %v: it told %d, and kept it: %v", joined, len(told), r.Names(stranger))
		}
	}
}

func TestAnAccusationWaitsForATurnOnlyBetweenMembers(t *testing.T) {
	for _, c := range []struct{ joined, accusedJoined, want bool }{{true, true, true}, {false, true, false}, {true, false, false}} {
		r := newRig()
		r.Self.Joined, r.Neighbor(right[0]).Joining = c.joined, !c.accusedJoined
		r.Self.NoteLag(time.Second)
		r.OnAccused(right[0], coretest.Peer(left[0]))
		if lodged := len(repairtest.Only[*wire.Veto](r.Take())) > 0; lodged != c.want {
			t.Errorf("%+v: it lodged a veto: %v", c, lodged)
		}
	}
}
