package fernmoor

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/why"
)

// maxFeeder is the most running gateways of a feeder that are counted.
const maxFeeder = 1024

var errTooManyWhys error = &RetryError{Reason: "too many are asking why at once", After: retryAfter}

// Why gathers what the fleet knows of a gateway's absence. It looks the id up, and unless that finds it, asks up to 20
// gateways what they remember. With no deadline it takes [directory.DefaultWhyTimeout] at most.
// It fails with [ErrInvalid], the context's error, or a [*RetryError] if too many ask at once.
func (g *Gateway) Why(ctx context.Context, request WhyRequest) (Why, error) {
	if err := request.Check(); err != nil {
		return Why{}, err
	}
	within := *cmp.Or(request.Within, new(skipplus.WholeLine))
	began := time.Now()
	end, bounded := ctx.Deadline()
	if !bounded {
		end = began.Add(directory.DefaultWhyTimeout)
	}
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()

	// The lookup comes first, since the witnesses know more after their verdict.
	looking, stop := context.WithTimeout(ctx, end.Sub(began)*2/3)
	defer stop()
	found, err := g.Lookup(looking, request.ID)
	if err == nil || errors.Is(err, ErrConflict) {
		return g.whyRunning(ctx, found), nil
	}
	facts := &why.Facts{ID: request.ID, Partitioned: found.Partitioned}
	if retry, undecided := errors.AsType[*RetryError](err); undecided {
		facts.Undecided = retry.Reason
	} else if !errors.Is(err, ErrNotFound) {
		return Why{}, err
	}
	return g.whyAbsent(ctx, facts, request.FeederBits, within, time.Since(began))
}

func (g *Gateway) whyRunning(ctx context.Context, found Found) Why {
	answer := Why{
		Gateway: found.Gateway, Conflict: found.Conflict, State: directory.PresenceRunning, Summary: "It is not absent: it has just answered.",
		Evidence: []directory.Evidence{}, Guesses: []directory.Guess{}, Warnings: []Warning{},
	}
	if len(found.Conflict) > 0 {
		answer.Summary = "It is not absent, but two gateways use its id."
	}
	// Its warnings are an extra, for which a leaf's own agent cannot ask.
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	condition, _ := g.conditionOf(ctx, found)
	answer.Warnings = append(answer.Warnings, condition.Warnings...)
	return answer
}

func (g *Gateway) whyAbsent(ctx context.Context, facts *why.Facts, feederBits int, within Range, lookupTook time.Duration) (Why, error) {
	// A turn that came any later would leave the witnesses no time.
	left := timeoutOf(ctx)
	waiting, stop := context.WithTimeout(ctx, left-min(shortestHearing, left/2))
	defer stop()
	done, ok := g.node().AwaitTurnToRecall(waiting)
	if !ok {
		return Why{}, cmp.Or(ended(ctx), errTooManyWhys)
	}
	defer done()
	known := g.node().Acquaintance(facts.ID)
	members := slices.Collect(known.Roster.Known.Within(skipplus.WholeLine))
	ids := slices.AppendSeq(slices.Clone(members), known.Leaves.Within(skipplus.WholeLine))
	slices.Sort(ids)
	ids = slices.Compact(ids)
	feeder := Prefix(facts.ID, cmp.Or(feederBits, ledger.FeederBits(ids)))
	facts.Feeder.Range = Range{From: max(feeder.From, within.From), To: min(feeder.To, within.To)}
	noteLists(facts, known, ids)

	hearing := g.newHearing(ctx, facts, lookupTook)
	hearing.listFeeder()
	if known.Asks {
		hearing.askAround(known, members)
	}
	asked, answered := hearing.close()
	g.noteOutages(facts)
	facts.Now = time.Now()
	answer := why.Explain(facts)
	if answer.Cause == directory.CauseUnknown && facts.Undecided == "" && known.Asks && answer.Gateway.Address.IsValid() && !known.Leaves.Has(facts.ID) {
		facts.PortClosed = g.node().PortClosed(answer.Gateway.Address, hearing.briefly(ctx))
		answer = why.Explain(facts)
	}
	answer.Asked, answer.Answered = asked, answered
	for i, warning := range answer.Warnings {
		answer.Warnings[i] = explain(base.Warning{Code: base.WarningCode(warning.Code)})
	}
	for i, evidence := range answer.Evidence {
		if evidence.By != nil && !within.Contains(*evidence.By) {
			answer.Evidence[i].By = nil
		}
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return Why{}, ctx.Err()
	}
	return answer, nil
}

// noteLists takes what every member has a copy of.
func noteLists(facts *why.Facts, known node.Acquaintance, ids []ID) {
	_, listed := slices.BinarySearch(ids, facts.ID)
	facts.Unheard, facts.Certificates = known.Whole && !listed, known.Certified
	if cutoff := known.Keyring.LastCutoff(facts.ID); cutoff.Before != 0 {
		facts.RevokedBefore = time.Unix(int64(cutoff.Before), 0)
	}
	for _, id := range ids {
		if facts.Feeder.Range.Contains(id) && !hostid.Reserved.Contains(id) {
			facts.Feeder.Known = append(facts.Feeder.Known, id)
		}
	}
}

// noteOutages takes what this gateway's watches have seen, and the retirements.
func (g *Gateway) noteOutages(facts *why.Facts) {
	feeder := &facts.Feeder
	g.node().ReadLedger(func(known *ledger.Ledger, now time.Time) {
		deaths := func(state ledger.State, ids Range) []Dark {
			page, _ := pageOfDeaths(known.Deaths(state, ids.From, []Range{ids}), maxFeeder, known.TimeOfDay(now))
			return page
		}
		watched := func(ids Range) bool { return !known.Trust([]Range{ids}, now).Since.IsZero() }
		only := skipplus.Only(facts.ID)
		retired := deaths(ledger.Retired, only)
		if own := append(deaths(ledger.Dark, only), retired...); len(own) > 0 {
			facts.Outage, facts.Watched, facts.Retired = &own[0], watched(only), len(retired) > 0
		}
		if watched(feeder.Range) {
			feeder.Outages = deaths(ledger.Dark, feeder.Range)
		}
		for _, gone := range deaths(ledger.Retired, feeder.Range) {
			feeder.Retired = append(feeder.Retired, gone.Gateway.ID)
		}
	})
}
