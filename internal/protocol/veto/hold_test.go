package veto_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/veto"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// loneHops is what a single witness sends.
const loneHops = 13

// hearHold has a neighbor tell of a hold, and returns the words that were passed on.
func (r *rig) hearHold(from skipplus.ID, hops uint8, age, lasts time.Duration) []repairtest.Sent[*wire.Tie] {
	word := wire.Tie{Awaited: true, Hops: hops, Lasts: wire.SpanOf(lasts), AgeTenths: uint32(age / (time.Second / 10))}
	word.Way.ID = from
	r.OnTie(repairtest.From(from), &word, func(func(veto.Loss) bool) bool { return true })
	return repairtest.Only[*wire.Tie](r.Take())
}

// forgetInViews has all neighbors drop some gateways from their views.
func (r *rig) forgetInViews(lost ...skipplus.ID) {
	for _, n := range r.Table.Neighbors {
		r.speak(n.ID, lost...)
	}
}

// hearOfAnswer has the bridge say that a gateway answers it.
func (r *rig) hearOfAnswer(id skipplus.ID) {
	r.OnSought(repairtest.From(bridge), &wire.Sought{By: coretest.Peer(id), Answering: true})
}

// heldFor returns for how long a loss stays held.
func (r *rig) heldFor(id skipplus.ID, each func(silence time.Duration)) (silence time.Duration) {
	for each(0); r.Held(id) && silence < time.Minute; each(silence) {
		r.Self.Now += step
		silence += step
	}
	return silence
}

func TestALongHoldIsNotRenewedByShorterOnes(t *testing.T) {
	const short = 7 * time.Second
	r := newRig()
	r.hearHold(left[0], 1, safety.LongestVeto-time.Second, time.Second)
	r.lose(right[0])
	held := r.heldFor(right[0], func(time.Duration) { r.hearHold(left[0], 1, 0, short) })
	if (held - short).Abs() > step {
		t.Errorf("it was held for %v", held)
	}
}

func TestOnlyTheLossesOfAHoldsOwnMomentWaitPastTheirDeadline(t *testing.T) {
	for before, want := range map[time.Duration]time.Duration{0: safety.LongestProof, 10 * time.Second: safety.HoldDeadline} {
		r := newRig()
		r.lose(right[0])
		held := r.heldFor(right[0], func(silence time.Duration) {
			rest := safety.LongestProof - before - silence
			if rest > 0 {
				r.hearHold(left[0], 1, before+silence, min(rest, safety.VetoLasts))
			}
		})
		if (held - want).Abs() > 2*step {
			t.Errorf("a hold that began %v before it kept a loss for %v, not %v", before, held, want)
		}
	}
}

func TestAHoldPassesItsDeadlineOnlyOnNewsOfTwo(t *testing.T) {
	for heard, want := range map[int]time.Duration{1: safety.HoldDeadline, 2: safety.LongestProof} {
		r := newRig()
		for _, id := range right[:3] {
			r.Neighbor(id).DirectAt = r.Self.Now
			r.lose(id)
		}
		r.forgetInViews(right[:3]...)
		var longest time.Duration
		for range 2 * safety.LongestProof / step {
			r.Self.Now += step
			r.testimony(wire.Testimony{Walled: true}, 0, right[0])
			if heard > 1 {
				r.testimony(wire.Testimony{}, 0, right[1])
			}
			r.review()
			r.Take()
			if r.Held(right[2]) {
				longest += step
			}
		}
		if (longest - want).Abs() > 2*time.Second {
			t.Errorf("with word of %d, a third was held for %v, not %v", heard, longest, want)
		}
	}
}

func TestAHoldSpreadsOnlyOnTheWordOfTwo(t *testing.T) {
	r := newRig()
	r.lose(right[0])
	told := r.hearHold(left[0], loneHops, 0, safety.VetoLasts)
	if len(told) == 0 || told[0].Message.Hops != loneHops || !r.Held(right[0]) {
		t.Fatalf("one gateway's word went on as %+v, and is kept: %v", told, r.Held(right[0]))
	}
	secondHand := *told[0].Message
	secondHand.Lasts = wire.SpanOf(safety.HoldDeadline)
	r.OnTie(repairtest.From(left[2]), &secondHand, nil)
	if told := r.Take(); len(told) > 0 {
		t.Errorf("at second hand, it went on to %d", len(told))
	}
	told = r.hearHold(left[1], loneHops, 0, safety.VetoLasts)
	if len(told) == 0 || told[0].Message.Hops >= loneHops {
		t.Errorf("the word of a second went on as %+v", told)
	}
}

func TestOnlyAnExtensionOfTheSameMomentSecondsAnother(t *testing.T) {
	for apart, want := range map[time.Duration]bool{safety.SameBlock: true, safety.HoldDeadline: false} {
		r := newRig()
		r.hearHold(left[0], loneHops, safety.HoldDeadline+apart, safety.VetoLasts)
		told := r.hearHold(left[1], loneHops, safety.HoldDeadline, safety.VetoLasts)
		if spreads := len(told) > 0 && told[0].Message.Hops < loneHops; spreads != want {
			t.Errorf("if their dates are %v apart, it spreads: %v", apart, spreads)
		}
	}
}

func TestAFullListOfHoldsExtendsNoLaterMoment(t *testing.T) {
	const copies = 8
	r := newRig()
	for i := range time.Duration(copies) {
		r.hearHold(left[0], 1, safety.SameBlock+safety.VetoEvery+i*time.Second, safety.LongestVeto-i*step)
	}
	r.lose(right[0])
	r.hearHold(left[0], 1, 0, safety.VetoLasts)
	if held := r.heldFor(right[0], func(time.Duration) {}); held > safety.HoldDeadline+step {
		t.Errorf("it was held for %v", held)
	}
}

func TestOneRelayIsASingleWitness(t *testing.T) {
	r := newRig()
	r.relayBothWays(left[0], right[0], true)
	r.relayBothWays(left[1], right[1], true)
	told := repairtest.Only[*wire.Tie](r.Take())
	if len(told) == 0 || slices.ContainsFunc(told, func(s repairtest.Sent[*wire.Tie]) bool { return s.Message.Hops != loneHops }) {
		t.Errorf("it told %+v", told)
	}
}

func TestAHoldKeepsItsLengthOverASlowLink(t *testing.T) {
	r := newRig()
	r.Neighbor(left[0]).Echoed(r.Self.Now, safety.LongestRoundTrip)
	for _, sent := range r.hearHold(left[0], 1, time.Second, safety.VetoLasts)[:1] {
		if takes := sent.Message.Age() + sent.Message.Lasts.Duration(); takes < time.Second+safety.VetoLasts {
			t.Errorf("it has shrunk to %v", takes)
		}
	}
}

func TestPleasAboutTwoGatewaysBeginAHold(t *testing.T) {
	for second, want := range map[skipplus.ID]bool{right[0]: false, right[1]: true} {
		r := newRig()
		r.OnPlea(repairtest.From(left[0]), &wire.Plea{Missed: right[:1]})
		r.OnPlea(repairtest.From(left[1]), &wire.Plea{Missed: []skipplus.ID{second}})
		if told := repairtest.Only[*wire.Tie](r.Take()); len(told) > 0 != want {
			t.Errorf("after pleas about %d and %d, it told %d", right[0], second, len(told))
		}
	}
}

func TestLateWordOfOneLossHoldsTheOthers(t *testing.T) {
	for after, want := range map[time.Duration]bool{0: false, safety.Fade: true} {
		r := bereft(right[:2]...)
		r.forgetInViews(right[:2]...)
		r.wait(after)
		r.pass(time.Second, func() { r.hearOfAnswer(right[0]) })
		if r.Held(right[1]) != want {
			t.Errorf("word came %v later than a fade's might, and the other is held: %v", after, !want)
		}
	}
}

func TestTestimonyOfOneGatewayKeepsATieButBeginsNone(t *testing.T) {
	for _, tied := range []bool{true, false} {
		r := newRig()
		r.Neighbor(right[0]).DirectAt = r.Self.Now
		r.lose(right[0])
		r.wait(time.Second)
		r.forgetInViews(right[0])
		if tied {
			word := wire.Tie{Hops: 1, Lasts: wire.SpanOf(safety.LongestVeto), AgeTenths: 20}
			r.OnTie(repairtest.From(left[0]), &word, nil)
		}
		r.pass(3*safety.LongestVeto, func() { r.testimony(wire.Testimony{}, 0, right[0]) })
		if r.Tied() != tied {
			t.Errorf("a tie was proved: %v, and stands: %v", tied, !tied)
		}
	}
}

func TestWordOfAGatewayThatManyStillHoldBeginsNoHold(t *testing.T) {
	r := bereft(right[:2]...)
	r.wait(safety.Fade)
	r.pass(time.Second, func() { r.hearOfAnswer(right[0]) })
	if r.Held(right[1]) {
		t.Error("the other is held")
	}
}

func TestAHoldLastsLongerOnlyWhereTheFarNeighborsAreSlow(t *testing.T) {
	near := slices.Concat(left[2:], right[:2])
	for name, c := range map[string]struct {
		slow []skipplus.ID
		want time.Duration
	}{
		"its feeder": {near, safety.VetoLasts},
		"the fleet":  {all, 2 * safety.VetoLasts},
	} {
		r := newRig()
		for _, id := range c.slow {
			r.Neighbor(id).Echoed(r.Self.Now, 1200*time.Millisecond)
		}
		r.hearHold(stranger, 1, 0, safety.VetoLasts)
		r.lose(right[0])
		if held := r.heldFor(right[0], func(time.Duration) {}); (held - c.want).Abs() > time.Second {
			t.Errorf("with %s slow, a loss was held for %v, not %v", name, held, c.want)
		}
	}
}

func TestASingleWitnessRepeatsItsHoldWithEachSync(t *testing.T) {
	r := newRig()
	r.hearHold(left[0], loneHops, 0, safety.VetoLasts)
	r.Port.Begin()
	r.Accompany()
	r.Pacer.Send(coretest.Peer(right[0]).Address, pacer.Echoes)
	told := repairtest.Only[*wire.Tie](r.Take())
	if len(told) != 1 || told[0].Message.Hops != loneHops || told[0].Message.Way.ID != left[0] {
		t.Errorf("it told %+v", told)
	}
}

func TestAHoldSparesALossThatHasEchoedSinceItsBlockBegan(t *testing.T) {
	for name, c := range map[string]struct{ relayed, newerHold, held bool }{
		"it is on this side":        {},
		"its link may have blinked": {relayed: true, held: true},
		"another block has begun":   {newerHold: true, held: true},
	} {
		r := newRig()
		r.hearHold(left[0], 1, 0, safety.HoldDeadline)
		r.wait(2 * time.Second)
		n := r.Neighbor(right[0])
		if n.DirectAt, n.RelayedAt = r.Self.Now, base.LongAgo; c.relayed {
			n.RelayedAt = r.Self.Now
		}
		r.lose(n.ID)
		if c.newerHold && len(r.hearHold(left[0], 1, 0, safety.VetoLasts)) == 0 {
			t.Errorf("%s: the newer hold was not passed on", name)
		}
		if r.Held(right[0]) != c.held {
			t.Errorf("%s: held: %v", name, !c.held)
		}
	}
}

func TestAHealEndsTheHolds(t *testing.T) {
	for name, c := range map[string]struct {
		back      int
		silence   time.Duration
		restarted bool
		held      bool
	}{
		"two are back":       {back: 2, silence: safety.Verdict},
		"one is back":        {back: 1, silence: safety.Verdict, held: true},
		"two had faded":      {back: 2, silence: safety.LongestSilence, held: true},
		"two have restarted": {back: 2, silence: safety.Verdict, restarted: true, held: true},
	} {
		r := newRig()
		for _, id := range left[1:][:c.back] {
			r.lose(id)
		}
		r.wait(c.silence)
		r.lose(right[0])
		r.hearHold(left[0], 1, 0, safety.VetoLasts)
		for _, id := range left[1:][:c.back] {
			r.Befriend(id)
			n := r.Neighbor(id)
			if n.DirectAt = r.Self.Now; c.restarted {
				n.Boot++
			}
			r.OnEcho(n)
		}
		if r.Held(right[0]) != c.held {
			t.Errorf("%s: held: %v", name, !c.held)
		}
	}
}

func TestNeighborsThatAreShortOfCPUDoNotLengthenAHold(t *testing.T) {
	r := newRig()
	for _, id := range left {
		r.Neighbor(id).Synced(r.Self.Now, &wire.Sync{Lag: uint8(time.Second / wire.SlackUnit)})
		r.Neighbor(id).Echoed(r.Self.Now, time.Second)
	}
	r.lose(right[0])
	r.hearHold(right[1], 1, 0, safety.VetoLasts)
	if held := r.heldFor(right[0], func(time.Duration) {}); held > safety.VetoLasts+2*step {
		t.Errorf("it was held for %v", held)
	}
}

func TestAHoldBesideASlowWitnessIsLongOnlyAfterACalmAmongSlowLinks(t *testing.T) {
	const slowest = 900 * time.Millisecond
	const slowTrip = 500 * time.Millisecond
	long := safety.SlowEnd(slowest) + safety.Stretch(safety.SlowEnd(slowest), slowTrip)
	for _, c := range []struct {
		earlier int
		slow    []skipplus.ID
		want    time.Duration
	}{{0, all, long}, {2, all, safety.Bridge(slowest)}, {0, left, safety.Bridge(slowest)}, {0, nil, safety.Bridge(slowest)}} {
		r, earlier, want := newRig(), c.earlier, c.want
		for _, id := range left[:earlier] {
			r.lose(id)
		}
		for range 2 * safety.SameBlock / time.Second {
			r.Detector.Try(r.Neighbor(left[3]), new(wire.Sync)) // only the detector's own doubt has it look for signs
			r.wait(time.Second)
		}
		r.Detector.Judge()
		for _, id := range c.slow {
			if n := r.Neighbor(id); n != nil {
				n.Echoed(r.Self.Now, slowTrip)
			}
		}
		for _, id := range right[:2] {
			r.Neighbor(id).Synced(r.Self.Now, &wire.Sync{Slowest: uint8(slowest / wire.SlackUnit)})
			r.miss(id)
			r.Table.PresumeDead(r.Neighbor(id))
			r.PresumedDead(r.Neighbor(id))
		}
		r.review()
		if held := r.heldFor(right[0], func(time.Duration) {}); (held - want).Abs() > 2*step {
			t.Errorf("after %d losses beside %d slow links, the next was held for %v, not %v", earlier, len(c.slow), held, want)
		}
	}
}

func TestPleasToAWayThatIsCutOffTooBeginNoHold(t *testing.T) {
	r := bereft(right[:2]...)
	r.OnPlea(repairtest.From(left[0]), &wire.Plea{Missed: right[:1]})
	r.OnPlea(repairtest.From(left[1]), &wire.Plea{Missed: right[1:2]})
	if told := repairtest.Only[*wire.Tie](r.Take()); len(told) > 0 {
		t.Errorf("it told %d", len(told))
	}
}

func TestWordThroughOneWayHoldsTheOtherLossesBeforeTheirVerdicts(t *testing.T) {
	for name, c := range map[string]struct {
		ways, words int
		held        bool
	}{
		"it keeps coming":          {ways: 1, words: 3, held: true},
		"it may be of the dead":    {ways: 1, words: 1},
		"two have had that answer": {ways: 2, words: 3},
	} {
		r := bereft(right[:2]...)
		for turn := range 4 {
			for _, way := range left[:c.ways] {
				if turn < c.words {
					r.OnSought(repairtest.From(way), &wire.Sought{By: coretest.Peer(right[0]), Answering: true, Direct: true})
				}
			}
			r.pass(step, func() {})
		}
		if r.Held(right[1]) != c.held {
			t.Errorf("%s: held: %v", name, !c.held)
		}
	}
}

func TestOneDistantNeighborDoesNotLengthenAHoldButManyDo(t *testing.T) {
	for distant, lengthens := range map[int]bool{1: false, 4: true} {
		r := newRig()
		r.Befriend(repairtest.Span(50, 90, 10)...)
		for _, id := range left[:distant] {
			r.Neighbor(id).Echoed(r.Self.Now, safety.LongestRoundTrip)
		}
		r.lose(right[0])
		r.hearHold(right[1], 1, 0, safety.VetoLasts)
		if held := r.heldFor(right[0], func(time.Duration) {}); (held > safety.VetoLasts+2*step) != lengthens {
			t.Errorf("beside %d, it was held for %v", distant, held)
		}
	}
}

func TestABriefHoldCountsFromTheFirstTrialOfALoss(t *testing.T) {
	const sooner, takes = 2 * time.Second, 4 * time.Second
	for brief, want := range map[bool]time.Duration{true: takes - sooner, false: takes} {
		r := newRig()
		r.wait(2 * sooner)
		r.OnVerdict(&wire.Verdict{ID: right[0], Boot: r.Neighbor(right[0]).Boot, Waited: wire.SpanOf(sooner)})
		r.lose(right[0])
		r.OnTie(repairtest.From(left[0]), &wire.Tie{Awaited: true, Brief: brief, Hops: 1, Lasts: wire.SpanOf(takes)}, nil)
		if held := r.heldFor(right[0], func(time.Duration) {}); (held - want).Abs() > 2*step {
			t.Errorf("brief: %v, and it was held for %v, not %v", brief, held, want)
		}
	}
}

func TestWordOfAGatewayThatThenSaysThatItLagsBeginsNoHold(t *testing.T) {
	for _, lags := range []bool{false, true} {
		r := newRig()
		r.miss(right[0])
		r.lose(right[1])
		r.lose(right[2])
		r.forgetInViews(right[:3]...)
		r.wait(safety.Verdict)
		if r.hearOfAnswer(right[0]); lags {
			r.Neighbor(right[0]).Synced(r.Self.Now, &wire.Sync{Lag: uint8(time.Second / wire.SlackUnit)})
		}
		r.pass(time.Second, func() { r.hearOfAnswer(right[0]) })
		if r.Held(right[1]) == lags {
			t.Errorf("it lags: %v, and another is held: %v", lags, lags)
		}
	}
}
