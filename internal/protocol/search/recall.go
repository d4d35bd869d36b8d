package search

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// What so many unfinished requests had learned is kept, for as long as a client takes to ask again.
	maxLeads     = 8
	leadsKeptFor = 5 * time.Second
	// A lead is passed on maxTurns times in a row at most, so that no false one lasts.
	maxTurns = 2
	// A search of more gateways than maxLead is one of several waves, which the next opens as fast.
	maxLead = 2 * waveQuota
)

// lead is whom a request that ran out of time had heard of. Their word is too old for
// the next request, but that can ask them all at once, and need not find them again.
type lead struct {
	want   skipplus.Range
	lookup bool
	at     base.Time
	turn   uint8
	// atHome: it was left to its home, where the next goes at once.
	atHome bool
	// living are called, and the witnesses of the silent are asked.
	living []wire.Pointer
	silent []skipplus.ID
}

// keepLead notes what an unfinished search has learned.
func (ss *Searches) keepLead(s *search) {
	l := lead{want: s.want, lookup: s.lookup, at: ss.Self.Now, turn: min(s.turn, maxTurns) + 1, atHome: s.home > 0 || s.homeless}
	for _, heard := range s.proof.Around(s.want) {
		if heard.Fate == wire.Alive || heard.Fate == wire.Suspected && !s.dark && !s.lookup {
			l.living = append(l.living, heard.Pointer)
		} else {
			l.silent = append(l.silent, heard.ID)
		}
	}
	for _, c := range s.roll.callers {
		if !s.proof.Heard(c.ID) {
			l.living = append(l.living, c.Pointer)
		}
	}
	slices.SortFunc(l.living, func(a, b wire.Pointer) int { return cmp.Compare(a.ID, b.ID) })
	if known := len(l.living) + len(l.silent); l.turn <= maxTurns && (l.atHome || known > 0 && known <= maxLead && s.canvasses() && !s.adopted) {
		ss.leads = append(ss.leads[max(0, len(ss.leads)-maxLeads+1):], l)
	}
}

// followLead starts a search where the last for the same left off, if there was one.
func (ss *Searches) followLead(s *search) {
	ss.leads = slices.DeleteFunc(ss.leads, func(l lead) bool { return (ss.Self.Now - l.at).Abs() > leadsKeptFor })
	i := slices.IndexFunc(ss.leads, func(l lead) bool { return l.want == s.want && l.lookup == s.lookup })
	if i < 0 {
		return
	}
	l := ss.leads[i]
	s.turn, ss.leads = l.turn, slices.Delete(ss.leads, i, i+1)
	// On a slow path a home takes as long over a search as this gateway would, and the wait for it comes on top.
	if s.homeless = l.atHome && ss.Pacer.RoundTrip() > base.SlowRoundTrip; l.atHome && !s.homeless {
		s.crowded = true
		s.dark = !s.canvasses()
		return
	}
	if len(l.silent) > 0 {
		ss.allowCanvass(s, len(l.silent))
		s.canvass.Follow(l.silent...)
	}
	if s.opened = slices.ContainsFunc(l.living, func(p wire.Pointer) bool { return s.want.Contains(p.ID) }); len(l.living) > 0 {
		ss.callAll(s, l.living)
	}
}
