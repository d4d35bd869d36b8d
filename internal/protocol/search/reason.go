package search

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/route"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// MostUnconfirmed is how many a retry names, which is a whole feeder. More say nothing about what holds it up.
	MostUnconfirmed = mostCharged
	// The budget is blamed if it was short for one part in shortShare of a request's time.
	shortShare = 3
	// A waiter with less than lastLook left may not ask again before it gives up.
	lastLook = 2 * slowRetry
)

// shortage adds up the time for which this gateway's requests have had to wait for its budget. Junk in it costs only a true reason.
type shortage struct {
	total, notedAt base.Time
	short          bool
}

// noteShortage is called in each turn. The next follows well within slowRetry while anything waits.
func (ss *Searches) noteShortage() {
	t, now := &ss.shortage, ss.Self.Now
	if t.short {
		t.total += min(max(now-t.notedAt, 0), slowRetry)
	}
	t.notedAt = now
	t.short = ss.asker.behind() || ss.Pacer.Backlog() > ss.Self.Round || ss.lobby.short()
}

// whyUnanswered blames the budget only if more of it would have helped.
func (ss *Searches) whyUnanswered(s *search, w waiter) Reason {
	waitsForFleet := slices.ContainsFunc(s.unconfirmed(w.since), func(a wire.Awaited) bool { return a.Wait != wire.ForAnswer })
	switch {
	case len(ss.Table.Neighbors) == 0:
		return ReasonIsolated
	case !ss.Self.Joined:
		return ReasonNotJoined
	case ss.Self.Warns(base.WarnRepliesOnly):
		return ReasonFirewall
	case waitsForFleet:
		return ReasonRepairing
	case ss.shortage.total-w.shortBefore > (ss.Self.Now-w.since)/shortShare:
		ss.Self.Warn(base.WarnOverBudget, netip.AddrPort{})
		return ReasonOverloaded
	case s.heardAt > s.began:
		return ReasonRepairing
	default:
		return ReasonTimeout
	}
}

// unconfirmed returns the expected gateways that have neither spoken nor been ruled out since a time, unless they are too many.
// A search that is left to another knows only what that has last said.
func (s *search) unconfirmed(since base.Time) (awaited []wire.Awaited) {
	if s.delegate.handedOver() {
		return slices.DeleteFunc(slices.Clone(s.delegate.awaited), func(a wire.Awaited) bool {
			i, known := s.search(a.ID)
			return !s.want.Contains(a.ID) || known && s.entries[i].heard(since)
		})
	}
	for e, settled := range s.page(s.want, s.limit, since, false) {
		if settled {
			continue
		}
		if len(awaited) == MostUnconfirmed {
			return nil
		}
		awaited = append(awaited, wire.Awaited{ID: e.ID, Wait: e.wait()})
	}
	return awaited
}

func (e *entry) wait() wire.Wait {
	switch {
	case e.ferried, e.onTrial && e.across.tries > 0:
		return wire.ForCrossing
	case e.onTrial:
		return wire.ForVerdict
	}
	return wire.ForAnswer
}

// tellProgress answers a waiter that has asked again. One that is about to give up also gets what its client is then told.
func (sv server) tellProgress(s *search, w waiter) {
	m := wire.Report{Finding: wire.Collecting, Range: s.want}
	m.FillSilent(s.missed(), s.word.LastHeard, route.SilentBytes)
	if s.purpose != wire.List || w.deadline-sv.Self.Now > lastLook {
		sv.Replier.Reply(&m, w.asker)
		return
	}
	m.Awaited = s.unconfirmed(w.since)
	sv.Replier.Reply(&m, w.asker)
	if words := s.wordsSoFar(w.since, nil); len(words) > 0 && !w.early && !sv.Pacer.Busy() {
		ahead := wire.Report{Finding: wire.Collecting, Range: s.want, Lenders: sv.drawLenders(s)}
		ahead.Fill(words, route.ListBytes)
		sv.Replier.Reply(&ahead, w.asker)
	}
}
