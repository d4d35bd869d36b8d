package health

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxPieces under way leaves the gateway room to collect one itself.
	maxPieces = gateway.MaxInquiries - maxInquiries
	// A survey starts pieces with at most one part in budgetShare of the budget.
	budgetShare = 4
	// maxFailures in a row, each by another collector, give a stretch up.
	// The first quickTries go to gateways that may have died with the last, and are not given long.
	maxFailures, quickTries = 5, 3
	// maxSpares is how many gateways that have answered are kept to take over from one that fails.
	maxSpares = 64
)

// Survey gathers a range from its collectors. Call Round once a round until it is Done.
type Survey struct {
	Tally
	// Insists has a gateway asked for as long as it is listed and does not answer.
	Insists bool

	core    Core
	waiting []piece
	open    map[skipplus.Range]bool
	// spares begins with the asker itself, and turn goes round them.
	spares []wire.Pointer
	turn   int
	window int
}

// piece is a stretch that is yet to be gathered. Without an address for its collector, a spare takes it.
type piece struct {
	ids       skipplus.Range
	collector wire.Pointer
	failures  int
}

// NewSurvey returns a survey that has asked nothing yet.
func NewSurvey(core Core, ids skipplus.Range) *Survey {
	status := core.Status()
	self := wire.Pointer{ID: status.ID, Address: status.Address}
	return &Survey{core: core, waiting: []piece{{ids: ids}}, open: map[skipplus.Range]bool{}, spares: []wire.Pointer{self}}
}

// Done reports whether every stretch has been gathered or given up.
func (s *Survey) Done() bool { return len(s.waiting)+len(s.open) == 0 }

// Round starts as many pieces as the budget and the link allow.
func (s *Survey) Round() {
	status := s.core.Status()
	s.window = min(maxPieces, affordable(status, wire.PackedBytes))
	for range min(len(s.waiting), s.window-len(s.open), status.Budget/budgetShare) {
		p := s.waiting[0]
		if !p.collector.Address.IsValid() {
			p.collector, s.turn = s.spares[s.turn%len(s.spares)], s.turn+1
		}
		s.waiting, s.open[p.ids] = s.waiting[1:], true
		request := gateway.InquiryRequest{Gateway: p.collector, Timeout: quickTimeout, Collect: &p.ids}
		if p.failures >= quickTries {
			request.Timeout = pieceTimeout
		}
		s.core.Inquire(request, func(answer search.Answer) { s.answered(p, answer) })
	}
}

func (s *Survey) answered(p piece, answer search.Answer) {
	delete(s.open, p.ids)
	s.Partitioned = s.Partitioned || answer.Partitioned
	var found wire.Findings
	if answer.Outcome == search.Found {
		found = answer.Condition.Findings
	}
	s.Partitioned = s.Partitioned || found.HostsUnsure
	// A collector that is cut off may miss what this gateway reaches, so another is asked.
	if found.Partitioned && !s.Partitioned {
		found.Listed = false
	}
	switch {
	case answer.Reason == search.ReasonBusy: // Another survey has the room.
		s.waiting = append(s.waiting, p)
	case !found.Listed || found.More && (found.Next <= p.ids.From || found.Next > p.ids.To):
		if p.collector, p.failures = (wire.Pointer{}), p.failures+1; p.failures == maxFailures {
			s.Unlisted = append(s.Unlisted, p.ids)
		} else {
			s.queue(p, found.Splits)
		}
	default:
		s.take(&found)
		if len(s.spares) < maxSpares && found.Successor.Address.IsValid() {
			s.spares = append(s.spares, found.Successor)
		}
		// Each cut leaves a page part empty, so it is made only to keep the window full.
		if len(s.waiting)+len(s.open) >= s.window {
			found.Splits = nil
		}
		if found.More {
			s.queue(piece{ids: skipplus.Range{From: found.Next, To: p.ids.To}, collector: found.Successor}, found.Splits)
		}
	}
}

func (s *Survey) take(found *wire.Findings) {
	if s.Insists {
		for _, id := range found.Unanswered {
			s.waiting = append(s.waiting, piece{ids: skipplus.Only(id)})
		}
		found.Unanswered = nil
	}
	s.add(found)
}

// queue cuts a piece at each of the given gateways, which collects from there on.
func (s *Survey) queue(p piece, splits []wire.Pointer) {
	for _, at := range splits {
		if p.ids.From < at.ID && at.ID <= p.ids.To {
			s.waiting = append(s.waiting, piece{skipplus.Range{From: p.ids.From, To: at.ID - 1}, p.collector, p.failures})
			p.ids.From, p.collector = at.ID, at
		}
	}
	s.waiting = append(s.waiting, p)
}

// End counts what is still to do as unlisted, and puts the tally in order. No answer may come after it.
func (s *Survey) End() {
	for ids := range s.open {
		s.Unlisted = append(s.Unlisted, ids)
	}
	for _, p := range s.waiting {
		s.Unlisted = append(s.Unlisted, p.ids)
	}
	slices.SortFunc(s.Unlisted, func(a, b skipplus.Range) int { return cmp.Compare(a.From, b.From) })
	slices.Sort(s.Unanswered)
	slices.Sort(s.Silent)
}
