package tenure_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAVetoHoldsUpOnlyTheGatewayThatItNames(t *testing.T) {
	r := tenured(t, lower, near, inside)
	r.Lose(near, overlay.Silent)
	r.Lose(inside, overlay.Silent)
	for range long / safety.VetoEvery {
		r.Tenure.OnVeto(repairtest.From(lower), &wire.Veto{Lasts: wire.SpanOf(safety.VetoLasts), Named: []wire.Named{{ID: inside}}})
		r.Pass(safety.VetoEvery)
		r.MustJudge("behind a bridge", inside, tenure.Vetoed)
		r.MustJudge("dead beside it", near, tenure.Absent)
	}
	if end, _ := r.Tenure.Gap(base.Right, tenure.Settled); end != inside-1 {
		t.Errorf("a range is vouched for up to %d, want %d", end, inside-1)
	}
	r.Pass(safety.VetoLasts)
	r.MustJudge("once the veto has lapsed", inside, tenure.Absent)
}

func TestAnothersTrialThatWaitsForASlowWitnessHoldsUpTheHole(t *testing.T) {
	r := tenured(t, lower, near, edge)
	r.Lose(edge, overlay.Silent)
	lasts := safety.Witness(safety.Fade, safety.LongestRoundTrip)
	r.Tenure.OnAwaited(&wire.Veto{Lasts: wire.SpanOf(lasts), Awaited: true, Named: []wire.Named{{ID: inside}}})
	r.MustJudge("after its own verdict here", edge, tenure.Absent)
	r.Pass(lasts - safety.Fade - moment)
	r.MustJudge("before the witness could have spoken", beyond, tenure.Outside)
	r.Pass(2 * moment)
	r.MustJudge("after that", beyond, tenure.Absent)
	r.MustJudge("while the trial lasts", inside, tenure.Vetoed)
	r.Pass(safety.Fade)
	r.MustJudge("after the trial", inside, tenure.Absent)
}

func TestABridgesVetoCoversTheHoleThatItReachesInto(t *testing.T) {
	const answering = own + 1
	r := tenured(t, lower, near, edge)
	word := func() *wire.Veto {
		return &wire.Veto{Beyond: true, Lasts: wire.SpanOf(safety.VetoLasts), Named: []wire.Named{{ID: near}}}
	}
	r.Lose(near, overlay.Silent)
	r.Lose(edge, overlay.Silent)
	r.Meet(answering)
	r.Pass(moment)
	r.Tenure.OnVeto(repairtest.From(answering), word())
	r.Lose(lower, overlay.Silent)
	for range long / safety.VetoEvery {
		r.Tenure.OnVeto(repairtest.From(answering), word())
		r.Pass(safety.VetoEvery)
		r.MustJudge("lost in the same hole", edge, tenure.Vetoed)
		r.MustJudge("dead elsewhere", lower, tenure.Absent)
	}
	r.Pass(safety.VetoLasts)
	r.MustJudge("once the veto has lapsed", edge, tenure.Absent)
}

func TestADeathAddsNoStrangerToTheRangeOfAGatewayThatHearsAcrossItsCut(t *testing.T) {
	r := tenured(t, lower, near, edge)
	vetoes := &r.Tenure.Vetoes
	vetoes.CutOff = func() bool { return true }
	r.Lose(lower, overlay.Silent)
	r.Lose(edge, overlay.Departed)
	for range long / moment / 2 {
		vetoes.OnWord(repairtest.From(lower).Pointer, repairtest.From(near).Address, 0)
		vetoes.Review(pacer.ReservedRepair)
		r.Pass(moment)
	}
	r.MustJudge("after its goodbye", edge, tenure.Absent)
	r.MustJudge("where repair cannot look", beyond, tenure.Outside)
	r.Pass(safety.LongestVeto)
	r.MustJudge("once the word has ended", beyond, tenure.Absent)
}

func TestAMomentOfDirectEchoesBringsNobodyToThisSideOfATie(t *testing.T) {
	for echoedFor, want := range map[base.Time]tenure.Standing{moment: tenure.Vetoed, safety.VetoLasts: tenure.Absent} {
		r := tenured(t, lower, near, edge)
		began := r.Tenure.Self.Now
		r.Pass(long)
		n := r.Tenure.Table.Neighbors.Find(near)
		n.RelayedAt, n.DirectAt = r.Tenure.Self.Now-echoedFor, r.Tenure.Self.Now
		age := uint32((r.Tenure.Self.Now - began).Seconds() * 10)
		r.Tenure.OnTie(repairtest.From(lower), &wire.Tie{Lasts: wire.SpanOf(safety.LongestVeto), Hops: 1, AgeTenths: age})
		r.Lose(near, overlay.Silent)
		r.MustJudge("after its verdict", near, want)
	}
}

func TestInALargeFleetAnArrivalIsKeptForAsLongAsItsTie(t *testing.T) {
	for listed, want := range map[int]tenure.Standing{safety.MostArrivals: tenure.Absent, safety.MostArrivals + 1: tenure.Vetoed} {
		r := tenured(t, lower, near, edge)
		r.Self.Listed = listed
		arrival := func() *wire.Veto {
			return &wire.Veto{Lasts: wire.SpanOf(safety.ArrivalLasts), Hops: 1, Named: []wire.Named{{ID: inside}}}
		}
		r.Tenure.OnVeto(repairtest.From(lower), arrival())
		r.Pass(safety.ArrivalKept - moment)
		r.MustJudge("while a full way passes no renewal", inside, tenure.Vetoed)
		r.Tenure.OnVeto(repairtest.From(lower), arrival())
		for age := base.Time(0); age < 2*safety.TieRemembered; age += safety.VetoEvery {
			r.Tenure.OnTie(repairtest.From(lower), &wire.Tie{Lasts: wire.SpanOf(safety.VetoLasts), Hops: 1, AgeTenths: uint32(age.Seconds() * 10)})
			r.Pass(safety.VetoEvery)
		}
		r.MustJudge("long after its last renewal", inside, want)
		r.Pass(safety.LongestVeto)
		r.MustJudge("once the tie has ended", inside, tenure.Absent)
	}
}
