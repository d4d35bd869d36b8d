package veto_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestALongWaitForABridgeIsNotRenewedByShorterOnes(t *testing.T) {
	const short = 7 * time.Second
	r := newRig()
	await := func(age, lasts time.Duration) {
		r.OnTie(repairtest.From(left[0]), &wire.Tie{Awaited: true, Hops: 1, Lasts: wire.SpanOf(lasts), AgeTenths: uint32(age / (time.Second / 10))}, nil)
	}
	await(safety.GrownBlock-time.Second, time.Second)
	r.PresumedDead(r.Neighbor(right[0]))
	for silence := safety.Verdict; silence < short+2*time.Second; silence += time.Second {
		await(0, short)
		if held := r.AwaitsBridge(right[0]); held != (silence < short) && silence != short {
			t.Errorf("held after %v: %v", silence, held)
		}
		r.Stack.Self.Now += time.Second
	}
}

func TestAGatewayThatHasAnsweredAnInquestIsNotTriedForEachNewQuestion(t *testing.T) {
	r := newRig()
	for range safety.VetoLasts / 2 / step {
		r.Stack.Self.Now += step
		r.OnInquest(repairtest.From(left[0]), &wire.Inquest{Subject: coretest.Peer(stranger)})
		r.review()
		r.HeardFrom(repairtest.From(stranger))
	}
	if tries := len(repairtest.Only[*wire.Query](r.Take())); tries != 1 {
		t.Errorf("it was tried %d times", tries)
	}
}
