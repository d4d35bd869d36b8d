package veto_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestABlockCoversNobodyWhoHasEchoedSinceItBegan(t *testing.T) {
	const echoedAgo = 6 * time.Second
	for stood, want := range map[time.Duration]bool{0: true, echoedAgo: true, 15 * time.Second: false} {
		r, missed := newRig(), right[0]
		r.wait(time.Minute)
		for _, id := range left {
			r.Show(id, repairtest.Span(1000, 1600, 10)...) // the views of a large fleet
		}
		r.Neighbor(missed).DirectAt = r.Stack.Self.Now - echoedAgo
		r.lose(missed)
		if r.told(missed, 0, wire.Veto{Bridged: true, Untried: true, Stood: wire.SpanOf(stood)}); r.Names(missed) != want {
			t.Errorf("after a block of %v it is covered: %v", stood, !want)
		}
	}
}

func TestAVerdictEndsAnAwaitedVetoAndNoWordOfLife(t *testing.T) {
	whole := wire.SpanOf(safety.Call(safety.LongestRoundTrip))
	for name, c := range map[string]struct {
		veto    wire.Veto
		verdict wire.Verdict
		stands  bool
	}{
		"a whole trial":  {wire.Veto{Untried: true, Awaited: true}, wire.Verdict{Waited: whole}, false},
		"a usual trial":  {wire.Veto{Untried: true, Awaited: true}, wire.Verdict{Waited: wire.SpanOf(safety.Verdict)}, true},
		"a brief trial":  {wire.Veto{Untried: true, Awaited: true}, wire.Verdict{Waited: whole, Brief: true}, true},
		"a mayday stays": {wire.Veto{Untried: true}, wire.Verdict{Waited: whole}, true},
	} {
		r := newRig()
		r.told(stranger, 0, c.veto)
		c.verdict.ID = stranger
		if r.OnVerdict(&c.verdict); r.Names(stranger) != c.stands {
			t.Errorf("%s: the veto stands: %v", name, !c.stands)
		}
	}
}

func TestEachPledgedMaydayIsHandedToThoseWhoAreOwedIt(t *testing.T) {
	r, caller := newRig(), right[0]
	for range 2 {
		m := wire.Veto{Lasts: wire.SpanOf(safety.VetoLasts), Untried: true, Named: []wire.Named{{ID: caller}}, Owed: []wire.Pointer{coretest.Peer(stranger)}}
		r.OnVeto(repairtest.From(caller), &m, nil)
		if told := repairtest.Receivers(repairtest.Only[*wire.Veto](r.Take())); !slices.Contains(told, stranger) {
			t.Errorf("it went to %d", told)
		}
	}
}
