package watch

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// longestLease is the most that a hail can ask for.
const longestLease = math.MaxUint16 * time.Second

// Audit derives again what can be derived, and pulls the timers back into their range.
func (w *Watcher) Audit() {
	now, s := w.Self.Now, &w.surveys
	w.cover()
	w.roster.order()
	// Junk may have hidden a change, so any sign of it has everything looked at again.
	junk := max(w.heardAt, w.steppedAt) > now || !s.sound(now)
	for _, m := range w.roster {
		junk = junk || !m.sound(now)
	}
	if junk {
		w.heardAt, w.steppedAt, w.surveys = min(w.heardAt, now), base.LongAgo, surveys{}
		for _, m := range w.roster {
			*m = member{listing: m.listing, lead: m.Address, heardAt: base.LongAgo, toldAt: base.LongAgo, foundAt: base.LongAgo, hailAt: now, askedAt: now, accusedAt: base.Never}
		}
		w.survey(wholeLine)
	}
	latest := now + w.renewEvery()
	for _, m := range w.roster {
		m.hail.Audit(now)
		if m.hailAt = min(m.hailAt, latest); m.unsettled() && !m.owed && !m.hail.Open() {
			w.summon(m, beatEvery+spreadFor(m.watchers))
		}
	}
	wanted := s.wanted
	s.wanted = nil
	for _, r := range wanted {
		w.survey(r)
	}
	if !w.lapsed {
		w.review()
	}
	w.pace.audit(now)
	w.beatAt, s.restUntil = min(w.beatAt, now+w.beatPeriod()), min(s.restUntil, now+2*firstRest<<maxDoublings)
	w.wake()
}

func (r *roster) order() {
	slices.SortStableFunc(*r, func(a, b *member) int { return cmp.Compare(a.ID, b.ID) })
	*r = slices.CompactFunc(*r, func(a, b *member) bool { return a.ID == b.ID })
}

func (s *surveys) sound(now base.Time) bool {
	return !slices.ContainsFunc(s.open, func(open survey) bool { return open.began > now || open.began < now-2*surveyTimeout })
}

func (m *member) sound(now base.Time) bool {
	return max(m.heardAt, m.toldAt, m.foundAt) <= now && (m.askedAt <= now || m.askedAt == base.Never) && (m.accusedAt <= now || m.accusedAt == base.Never) && m.roundTrip >= 0 && m.roundTrip < pacer.MaxRoundTrip &&
		m.watchers <= MaxWatchers && (!m.hail.Open() || max(m.hail.FirstAt, m.hail.LastAt) <= now && m.hailAt <= now+2*(slowestTry+spreadFor(m.watchers)))
}

// Scramble sets all state to junk, but for the clients and what they have been told.
func (w *Watcher) Scramble(s base.Scrambler) {
	if s.Flag() {
		w.enroll(s.Pointer(), 0)
	}
	for _, m := range w.roster {
		*m = member{
			listing: m.listing, lead: s.Pointer().Address, boot: s.Uint64(), heardAt: s.Time(), roundTrip: s.Time(), watchers: uint16(s.Either(0)),
			hail: s.Challenge(), hailAt: s.Time(), accusedAt: s.Time(), foundAt: s.Time(), doubted: s.Flag(), departed: s.Flag(), lostPower: s.Flag(), owed: s.Flag(),
			sees: [2]skipplus.ID{s.Pointer().ID, s.Pointer().ID}, askedAt: s.Time(), toldAt: s.Time(),
		}
	}
	w.surveys = surveys{
		wanted: spans{s.Range()}, open: []survey{{s.Uint64(), s.Range(), s.Time(), spans{s.Range()}}}, cursor: s.Pointer().ID,
		resting: spans{s.Range()}, restUntil: s.Time(), rests: uint8(s.Uint32()),
	}
	w.address, w.untended = s.Pointer().Address, spans{s.Range()}
	w.pace, w.lull, w.lapsed, w.partitioned = pace{s.Time(), s.Flag()}, lull{s.Time()}, s.Flag(), s.Flag()
	w.heardAt, w.dueAt, w.steppedAt, w.beatAt = s.Time(), s.Time(), s.Time(), s.Time()
}

// Audit drops the leases that have run out, and restores their order.
func (h *Herald) Audit() {
	now, before := h.Self.Now, len(h.leases)
	h.leases = slices.DeleteFunc(h.leases, func(l lease) bool { return l.until <= now || l.until > now+longestLease })
	slices.SortFunc(h.leases, compareLeases)
	h.leases = slices.CompactFunc(h.leases, func(a, b lease) bool { return a.to == b.to })
	if h.untold = min(max(h.untold, 0), len(h.leases)); h.untold > 0 && len(h.leases) < before {
		h.untold = len(h.leases) // the cursor has slipped
	}
	h.owed = nil
	for _, l := range h.leases {
		if l.hail.Nonce != 0 {
			h.owed = append(h.owed, l.to)
		}
	}
	if h.repeatAt != base.Never {
		h.repeatAt = min(h.repeatAt, now+2*repeatGaps[len(repeatGaps)-1])
	}
	h.pace.audit(now)
}

// Scramble sets all state to junk, but for the run and the profile, which are settings.
func (h *Herald) Scramble(s base.Scrambler) {
	junk := func() wire.Adjacent {
		return wire.Adjacent{Pointer: s.Pointer(), Mark: uint16(s.Uint32()), Doubted: s.Flag(), Vouched: s.Flag(), Departed: wire.Departure{ID: s.Pointer().ID, Goodbye: s.Flag(), Power: s.Flag()}}
	}
	for i := range h.leases {
		h.leases[i].until, h.leases[i].hail = s.Time(), wire.Hail{Nonce: uint32(s.Either(0)), At: s.Pointer().Address, Run: s.Uint32()}
	}
	h.owed = []netip.AddrPort{s.Pointer().Address}
	h.leases = append(h.leases[:min(len(h.leases), MaxWatchers-2)], lease{to: s.Pointer().Address, until: s.Time()})
	h.leases = base.Disorder(s, h.leases, func(l lease) lease { return l })
	h.told = wire.Outlook{Sides: [2]wire.Adjacent{junk(), junk()}, Watchers: uint16(s.Either(0)), Twinned: s.Flag()}
	h.departed = [2]wire.Departure{junk().Departed, junk().Departed}
	h.cursor, h.untold, h.repeats, h.repeatAt, h.pace = int(s.Either(0)), s.IntN(2*len(h.leases)), uint8(s.Either(0)), s.Time(), pace{s.Time(), s.Flag()}
	h.lull = lull{s.Time()}
	h.errands = []errand{{s.Pointer().Address, &wire.News{From: s.Pointer().ID, Outlook: wire.Outlook{Sides: [2]wire.Adjacent{junk(), junk()}}}}}
}
