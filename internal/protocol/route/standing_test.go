package route_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/route"
	"fernmoor.example/fernmoor/internal/protocol/route/routetest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const speaker, narrowRate = 1000, 8000

func standingCall(from skipplus.ID) wire.Query {
	q := query(wire.Call, speaker)
	q.Origin, q.Ticket.Search, q.Standing = coretest.Peer(from).Address, uint32(from), true
	return q
}

func onNarrowLink() *routetest.Rig {
	r := routetest.InFleet(speaker, fleet)
	r.Pacer.Gauge().SetRate(narrowRate, 0)
	return r
}

// listen lets time pass, and shows each message that the gateway sends.
func listen(r *routetest.Rig, period time.Duration, each func(repairtest.Sent[wire.Message])) {
	for end := r.Self.Now + period; r.Self.Now < end; {
		r.Pass(r.Self.Round / 2)
		r.Pacer.MeterInbound(1)
		r.Router.Advance()
		r.Replier.Advance()
		for _, s := range r.Take() {
			each(s)
		}
	}
}

func TestAStandingCallIsAnsweredForAWhileAndNeverDatedAhead(t *testing.T) {
	r := onNarrowLink()
	cameAt, repeats := r.Self.Now, 0
	pass(r, standingCall(origin))
	listen(r, 2*route.StandsFor, func(s repairtest.Sent[wire.Message]) {
		m := s.Message.(*wire.Report)
		stood, dated := r.Self.Now-cameAt, time.Duration(m.Ticket.Stamp)*time.Microsecond
		if repeats++; !m.Repeated || dated >= stood || dated < stood/2 || dated > route.StandsFor {
			t.Errorf("after %v it says %+v", stood, m)
		}
	})
	if repeats < 10 {
		t.Errorf("it repeated its word %d times", repeats)
	}
}

func TestTheRepeatsOfAGatewayThatHasGoneDeafGetNoNewer(t *testing.T) {
	r := onNarrowLink()
	pass(r, standingCall(origin))
	r.Pass(time.Second)
	r.Pacer.MeterInbound(1)
	r.Pass(time.Second)
	r.Router.Advance()
	sent := repairtest.Only[*wire.Report](r.Take())
	if len(sent) != 1 || time.Duration(sent[0].Message.Ticket.Stamp)*time.Microsecond > time.Second {
		t.Errorf("it says %+v", sent)
	}
}

func TestAWordIsNotRepeatedWithoutCause(t *testing.T) {
	plain := standingCall(origin)
	plain.Standing = false
	for name, prepare := range map[string]func() *routetest.Rig{
		"on a good link":   func() *routetest.Rig { r := routetest.InFleet(speaker, fleet); pass(r, standingCall(origin)); return r },
		"for a plain call": func() *routetest.Rig { r := onNarrowLink(); pass(r, plain); return r },
		"after a late wake": func() *routetest.Rig {
			r := onNarrowLink()
			pass(r, standingCall(origin))
			r.Router.WokeLate()
			return r
		},
	} {
		listen(prepare(), route.StandsFor, func(s repairtest.Sent[wire.Message]) { t.Errorf("%s it sends %+v", name, s.Message) })
	}
}

func TestANarrowLinkAnswersAllItsStandingCallsInOneDatagramThroughOneWithoutLoss(t *testing.T) {
	const dry = 9005
	r, callers := onNarrowLink(), repairtest.Span(9001, 9010, 1)
	for range 2 {
		for _, from := range callers {
			q := standingCall(from)
			q.Twice = from != dry
			q.Copy = uint8(from) * 2 // or it would pass for the last one's second copy
			pass(r, q)
		}
		listen(r, time.Second, func(repairtest.Sent[wire.Message]) {})
	}
	var couriers []skipplus.ID
	listen(r, time.Second, func(s repairtest.Sent[wire.Message]) {
		if b, bundled := s.Message.(*wire.Bundle); !bundled || len(b.Askers) != len(callers) {
			t.Errorf("it sends %+v", s.Message)
		}
		couriers = append(couriers, s.To)
	})
	if len(couriers) > 4 || !slices.Equal(slices.Compact(couriers), []skipplus.ID{dry}) {
		t.Errorf("in a second it sent to %d", couriers)
	}
}
