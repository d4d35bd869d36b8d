package health

import (
	"net/netip"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// amidOlder is the gateway 0 of a fleet whose pages have ten gateways, all of this release. Every other collector drops their signers.
type amidOlder struct{ Core }

func placeOf(id skipplus.ID) wire.Pointer {
	return wire.Pointer{ID: id, Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(id+1))}
}

func (amidOlder) Status() (s gateway.Status) {
	s.Address, s.Round, s.Budget = placeOf(0).Address, gateway.DefaultRound, gateway.DefaultBudget
	return s
}

func (amidOlder) Inquire(r gateway.InquiryRequest, done func(search.Answer)) {
	next := r.Collect.From + 10
	page := wire.Findings{Listed: true, More: next <= min(r.Collect.To, 29), Next: next, Successor: placeOf(next + 100)}
	for id := r.Collect.From; id < next; id++ {
		group := wire.Group{Traits: wire.Traits{Version: "0.6.1"}, IDs: []skipplus.ID{id}}
		if r.Gateway.ID == 0 {
			group.Signers = []uint32{uint32(id / 29)}
		}
		page.Groups = append(page.Groups, group)
	}
	done(search.Answer{Outcome: search.Found, Condition: &wire.Condition{Findings: page}})
}

func TestAnOlderCollectorHidesNobodysDistrust(t *testing.T) {
	s := NewSurvey(amidOlder{}, skipplus.WholeLine)
	for s.NeedsSigners = true; !s.Done(); {
		s.Round()
	}
	if got := s.Distrusting(0); s.Answered != 30 || !slices.Equal(got, []skipplus.ID{29}) {
		t.Errorf("%d have answered, and %v distrust", s.Answered, got)
	}
}

// lossy has one gateway, whose first answers are lost.
type lossy struct {
	amidOlder

	lost int
}

func (l *lossy) Inquire(_ gateway.InquiryRequest, done func(search.Answer)) {
	page := wire.Findings{Listed: true, Groups: []wire.Group{{Traits: wire.Traits{Signers: []uint32{1}}, IDs: []skipplus.ID{7}}}}
	if l.lost--; l.lost >= 0 {
		page.Groups, page.Unanswered = nil, []skipplus.ID{7}
	}
	done(search.Answer{Outcome: search.Found, Condition: &wire.Condition{Findings: page}})
}

func TestALostAnswerHidesNobodysDistrust(t *testing.T) {
	s := NewSurvey(&lossy{lost: 3}, skipplus.WholeLine)
	for s.Insists = true; !s.Done(); {
		s.Round()
	}
	if got := s.Distrusting(0); !slices.Equal(got, []skipplus.ID{7}) {
		t.Errorf("%v distrust", got)
	}
}
