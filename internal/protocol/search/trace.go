package search

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func (s *search) traceBegan(self *base.Self, clients ...waiter) {
	if self.Trace == nil {
		return
	}
	began := base.Trace{Kind: base.TraceBegan, Search: s.number, Purpose: s.purpose, Range: s.want}
	if s.role != origin {
		self.Trace(began)
	}
	for _, w := range clients {
		began.Tag = w.tag
		self.Trace(began)
	}
}

func (s *search) traceAdopted(self *base.Self, q *wire.Query) {
	if self.Trace != nil {
		self.Trace(base.Trace{Kind: base.TraceAdopted, Search: s.number, Ticket: q.Ticket, Range: skipplus.Only(q.Subject), HandedOver: s.role != keeper})
	}
}

func (ss *Searches) traceHold(s *search) {
	if ss.Self.Trace == nil {
		return
	}
	going := base.Trace{Kind: base.TraceSearching, Search: s.number, HandedOver: s.delegate.handedOver()}
	switch {
	case s.role == keeper:
		going.Hold = ss.Tenure.Hold(s.want.From, s.age)
	case !ss.Self.Joined || len(ss.Table.Neighbors) == 0:
		going.Hold = "not joined"
	case s.behind && !s.delegate.handedOver():
		going.Hold = "no room in the budget"
	}
	ss.Self.Trace(going)
}
