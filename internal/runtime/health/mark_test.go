package health_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/health"
)

// island has collectors that are cut off, and list nobody.
type island struct{ askerCutOff bool }

func (island) Status() gateway.Status {
	return gateway.Status{Round: gateway.DefaultRound, Budget: gateway.DefaultBudget, LinkBytes: gateway.DefaultRoundBytes}
}

func (island) Range(_ search.RangeRequest, done func(search.Answer)) {
	done(search.Answer{Outcome: search.Complete, Partitioned: true})
}

func (i island) Inquire(request gateway.InquiryRequest, done func(search.Answer)) {
	health.Collect(i, *request.Collect, func(found wire.Findings) {
		done(search.Answer{Outcome: search.Found, Condition: &wire.Condition{Findings: found}, Partitioned: i.askerCutOff})
	})
}

func TestACutOffCollectorsPageCountsOnlyInAMarkedReport(t *testing.T) {
	for _, askerCutOff := range []bool{false, true} {
		survey := health.NewSurvey(island{askerCutOff}, skipplus.WholeLine)
		for !survey.Done() {
			survey.Round()
		}
		if survey.End(); survey.Partitioned != askerCutOff || (len(survey.Unlisted) == 0) != askerCutOff {
			t.Errorf("asker cut off %t: got %+v", askerCutOff, survey.Tally)
		}
	}
}
