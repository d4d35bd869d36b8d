package veto_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/veto"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAnInquestNeedsEveryWayButItsSubject(t *testing.T) {
	const otherBridge = bridge + 1
	for dead, want := range map[skipplus.ID]bool{otherBridge: true, stranger: false} {
		r := newRig()
		for _, way := range []skipplus.ID{bridge, otherBridge} {
			r.OnTie(repairtest.From(left[0]), &wire.Tie{Lasts: wire.SpanOf(safety.VetoLasts), Hops: 1, Way: coretest.Peer(way)}, nil)
		}
		r.Inquire(coretest.Peer(dead))
		r.OnInquest(repairtest.From(bridge), &wire.Inquest{Answer: true, Subject: coretest.Peer(dead), Silent: []wire.Named{{ID: bridge}}})
		if r.Unreached(dead) != want {
			t.Errorf("one way's word rules out %d: %v", dead, !want)
		}
	}
}

func TestAGatewayThatHasAnsweredAnInquestIsNotTriedForEachNewQuestion(t *testing.T) {
	r := newRig()
	for range safety.VetoLasts / 2 / step {
		r.Self.Now += step
		r.OnInquest(repairtest.From(left[0]), &wire.Inquest{Subject: coretest.Peer(stranger)})
		r.review()
		r.HeardFrom(repairtest.From(stranger))
	}
	if tries := len(repairtest.Only[*wire.Query](r.Take())); tries != 1 {
		t.Errorf("it was tried %d times", tries)
	}
}

func TestAWayOpensNoInquestIntoAGatewayWhoseWordItHasCarried(t *testing.T) {
	r := newRig()
	r.OnTie(repairtest.From(left[0]), &wire.Tie{Lasts: wire.SpanOf(safety.VetoLasts), Hops: 1, Way: coretest.Peer(own)}, func(func(veto.Loss) bool) bool { return false })
	r.EndInquest(stranger)
	r.OnInquest(repairtest.From(left[0]), &wire.Inquest{Subject: coretest.Peer(stranger)})
	r.review()
	if told := repairtest.Only[*wire.Inquest](r.Take()); len(told) != 1 || !told[0].Message.Runs {
		t.Errorf("it said %+v", told)
	}
}
