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

// lossy has one gateway, whose first answers are lost.
type lossy struct {
	Core

	lost int
}

func (*lossy) Status() (s gateway.Status) {
	s.Address = netip.AddrPortFrom(netip.IPv6Loopback(), 1)
	s.Round, s.Budget = gateway.DefaultRound, gateway.DefaultBudget
	return s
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
