package reply_test

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

type rig struct {
	*repairtest.Rig
	reply.Replier
}

func newRig() *rig {
	r := &rig{Rig: repairtest.NewRig(1)}
	r.Replier = reply.New(&r.Self, &r.Port, &r.Pacer)
	return r
}

// query comes from a gateway whose search has its own id for a number.
func query(origin skipplus.ID) *wire.Query {
	return &wire.Query{Origin: coretest.Peer(origin).Address, Ticket: wire.Ticket{Search: uint32(origin), Stamp: 7}, Hops: 3}
}

func denial(id skipplus.ID) *wire.Report {
	return &wire.Report{Finding: wire.Result, Range: skipplus.Only(id)}
}

// flush returns all that is sent once nothing more is owed.
func (r *rig) flush() []repairtest.Sent[wire.Message] {
	sent := r.Take()
	for at := r.Advance(); at != base.Never; at = r.Advance() {
		r.Self.Now = at
	}
	return append(sent, r.Take()...)
}

func TestAReportGoesStraightBackWithItsTicket(t *testing.T) {
	for copies, twice := range map[int]bool{1: false, 2: true} {
		r, q := newRig(), query(50)
		q.Twice = twice
		r.Reply(denial(9), reply.AskerOf(q))
		sent := repairtest.Only[*wire.Report](r.flush())
		if len(sent) != copies || sent[0].To != 50 || sent[0].Message.Ticket != q.Ticket || sent[0].Message.Hops != 3 {
			t.Errorf("twice is %v, and it sent %+v", twice, sent)
		}
	}
}

func TestEachOfACrowdIsToldItsOwnReportInFewDatagrams(t *testing.T) {
	for subjects, most := range map[skipplus.ID]int{1: 70, 3: 80, 40: 300} {
		r, origins := newRig(), repairtest.Span(100, 399, 1)
		var sent []repairtest.Sent[wire.Message]
		for _, origin := range origins {
			r.Reply(denial(origin%subjects), reply.AskerOf(query(origin)))
			if origin%20 == 0 && subjects > 3 {
				sent = append(sent, r.Take()...) // the lanes hold only so many
			}
		}
		sent = append(sent, r.flush()...)
		var told []skipplus.ID
		tell := func(origin skipplus.ID, m *wire.Report) {
			if told = append(told, origin); m.Ticket != query(origin).Ticket || m.Range != skipplus.Only(origin%subjects) {
				t.Errorf("%d is told %+v", origin, m)
			}
		}
		for _, s := range repairtest.Only[*wire.Report](sent) {
			tell(s.To, s.Message)
		}
		for _, s := range repairtest.Only[*wire.Bundle](sent) {
			for _, asker := range s.Message.Askers {
				tell(skipplus.ID(asker.Ticket.Search), s.Message.Report.For(asker))
			}
			if !slices.Contains(told[len(told)-len(s.Message.Askers):], s.To) {
				t.Errorf("a bundle went to %d, which is none of its origins", s.To)
			}
		}
		if slices.Sort(told); !slices.Equal(told, origins) || len(sent) > most {
			t.Errorf("%d subjects: %d of %d origins were told, in %d messages", subjects, len(told), len(origins), len(sent))
		}
	}
}

func TestTheCopiesOfAQueryDoNotShareABundle(t *testing.T) {
	r := newRig()
	r.Clog()
	for _, origin := range repairtest.Span(100, 104, 1) {
		for number := range uint8(2) {
			q := query(origin)
			q.Copy = number
			r.Reply(denial(9), reply.AskerOf(q))
		}
	}
	bundles := repairtest.Only[*wire.Bundle](r.flush())
	if len(bundles) != 2 || len(bundles[0].Message.Askers) != 5 || len(bundles[1].Message.Askers) != 5 {
		t.Errorf("it sent %+v", bundles)
	}
}

func TestJunkHoldsNoReportUp(t *testing.T) {
	for seed := range uint64(50) {
		r := newRig()
		coretest.Scrambler(seed, r.Self.Now).Scramble(&r.Replier)
		began := r.Self.Now
		r.Reply(denial(9), reply.AskerOf(query(50)))
		if sent := r.flush(); !slices.Contains(repairtest.Receivers(sent), 50) || r.Self.Now-began > r.Self.Round {
			t.Errorf("seed %d: after %v it has sent %+v", seed, r.Self.Now-began, sent)
		}
	}
}

// Its next turn may be a second away, and repair takes most of this one.
func TestAStarvedGatewayAnswersAllWhoWaitedInOneDatagram(t *testing.T) {
	r := newRig()
	r.Self.NoteLag(base.LongPause)
	for _, origin := range repairtest.Span(100, 109, 1) {
		r.Reply(denial(9), reply.AskerOf(query(origin)))
	}
	if sent := r.flush(); len(sent) != 1 {
		t.Errorf("it sent %d", len(sent))
	}
}
