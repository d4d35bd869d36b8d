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

// leadsTold returns the words of a lead that have been sent.
func (r *rig) leadsTold() []repairtest.Sent[*wire.Tie] {
	return slices.DeleteFunc(repairtest.Only[*wire.Tie](r.Take()), func(s repairtest.Sent[*wire.Tie]) bool { return !s.Message.Lead })
}

// hearThrough has a neighbor answer only through another for a while, and returns the leads that were told meanwhile.
func (r *rig) hearThrough(far, way skipplus.ID, period time.Duration) (told []repairtest.Sent[*wire.Tie]) {
	for range period / step {
		r.Self.Now += step
		r.Port.LearnPath(coretest.Peer(far), coretest.Peer(way).Address)
		r.OnRelayed(coretest.Peer(far), coretest.Peer(way), 0)
		from := repairtest.From(far)
		from.Via = coretest.Peer(way).Address
		r.OnAnswer(from)
		r.review()
		told = append(told, r.leadsTold()...)
	}
	return told
}

func TestALeadIsOfferedOnlyIfItsDetourHidesOthers(t *testing.T) {
	for offered, hidden := range map[bool][]skipplus.ID{true: {stranger, stranger + 1}, false: {stranger}} {
		r := bereft(right[3])
		r.Show(right[0], hidden...)
		told := r.hearThrough(right[0], left[0], 4*time.Second)
		if len(told) > 0 != offered || offered && told[0].Message.Way.ID != left[0] {
			t.Errorf("with %d hidden, it told %+v", len(hidden), told)
		}
	}
}

func TestALeadIsKeptAWhileAndPassedOnOnceByThoseWithALoss(t *testing.T) {
	word := wire.Tie{Lead: true, Way: coretest.Peer(stranger)}
	for passes, r := range map[bool]*rig{true: bereft(right[3]), false: newRig()} {
		r.OnTie(repairtest.From(left[0]), &word, nil)
		if told := r.leadsTold(); len(told) > 0 != passes || passes && told[0].Message.AgeTenths == 0 {
			t.Errorf("with a loss: %v, it told %+v", passes, told)
		}
		r.Self.Now += step
		if r.OnTie(repairtest.From(left[1]), &word, nil); len(r.leadsTold()) > 0 {
			t.Error("it passed the echo on")
		}
		if !slices.Equal(r.Leads(), []wire.Pointer{word.Way}) || r.Tied() || r.IsWay(stranger) {
			t.Errorf("its leads are %v, and a tie stands: %v", r.Leads(), r.Tied())
		}
		if r.Self.Now += safety.VetoLasts; r.Leads() != nil {
			t.Error("the lead has not lapsed")
		}
	}
}

func TestTheEndOfAPairKnowsTheOtherUntilATieNamesAWay(t *testing.T) {
	r := newRig()
	r.Show(right[0], stranger)
	r.hearThrough(right[0], right[1], 2*time.Second)
	word := wire.Tie{Lasts: wire.SpanOf(safety.VetoLasts), Hops: 1}
	r.OnTie(repairtest.From(left[0]), &word, nil)
	if end, found := r.FarEnd(); !r.Tied() || !found || end.ID != right[1] {
		t.Errorf("under a tie with no way, the far end is %v", end)
	}
	word.Way = coretest.Peer(left[1])
	r.OnTie(repairtest.From(left[0]), &word, nil)
	if end, found := r.FarEnd(); found {
		t.Errorf("beside a way that is named, the far end is %v", end)
	}
}
