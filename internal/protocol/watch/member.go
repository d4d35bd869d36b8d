package watch

import (
	"cmp"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// seldom is an address that few members have, so that the others take no room for it.
type seldom struct{ address netip.AddrPort }

// seldomOf returns nil for the address that is the usual one.
func seldomOf(address, usual netip.AddrPort) *seldom {
	if address == usual {
		return nil
	}
	return &seldom{address}
}

func (s *seldom) or(usual netip.AddrPort) netip.AddrPort {
	if s == nil {
		return usual
	}
	return s.address
}

// listing is what the clients have been told of a gateway. Its run is zero until it has answered.
type listing struct {
	wire.Pointer
	profile alike.Text
	rival   *rival
	run     uint32
	suspect bool
	// narrow and capacity are its word on its link, and on calling others. They fill a gap here.
	narrow   bool
	capacity uint8
	// denied: a search has left it out since its last answer.
	denied bool
	// provedAt is when the last question that it has answered was first asked.
	provedAt base.Time
}

func (l *listing) event(kind Kind) Event {
	return Event{Kind: kind, Gateway: l.Pointer, Run: l.run, Profile: l.profile, Twin: l.twin()}
}

// member is a gateway in a watched range, or a flank: the nearest one outside.
type member struct {
	listing
	// moved is the address at which it was last said to be, unless it has answered there.
	moved *seldom
	// boot and roundTrip are those of its last answer. heardAt, spread and sides are those of any update.
	boot                       uint64
	roundTrip, heardAt, spread base.Time
	sides                      [2]sight
	// checkedAt is when it, or the gateway on each side, last bore out what is listed of that side.
	checkedAt [2]base.Time

	// question is open until it is answered. Its next try, or the next question, is due at askAt.
	question base.Challenge
	askAt    base.Time
	// doubtedAt is when there was last reason to think it gone, or never. Its answer or a later search settles that.
	doubtedAt base.Time
	// owed: the list cannot be vouched for until it has answered. again: it is due only for a list that is being made, and inBulk: as one of thousands.
	owed, again, inBulk bool
	// missed: it has been up, and has missed the quick tries. The clients may not have been told yet.
	missed bool
	// surroundings is the hash of its last update.
	surroundings uint32
}

// sight is what a member has said of one side. It would tell of a joiner as far as end.
type sight struct {
	end              skipplus.ID
	mark             uint32
	doubted, vouched bool
	// missed is for how long it had tried the gateway there in vain, when it was last heard.
	missed wire.Span
}

func newMember(l listing) *member {
	return &member{listing: l, heardAt: base.LongAgo, askAt: base.Never, doubtedAt: base.Never}
}

// lead is where it is next asked.
func (m *member) lead() netip.AddrPort { return m.moved.or(m.Address) }

func (m *member) silent() bool  { return m.question.Tries > quickTries }
func (m *member) doubted() bool { return m.doubtedAt != base.Never }
func (m *member) settled() bool {
	return m.run != 0 && !m.owed && !m.missed && !m.suspect && !m.doubted()
}

func (m *member) restless() bool { return !m.settled() || m.question.Open() }

const ranks = 3

// rank orders the questions that are due. Those that keep a list true go first.
func (m *member) rank() int {
	switch {
	case m.inBulk:
		return 2
	case m.run == 0 || m.silent() || m.again:
		return 1
	}
	return 0
}

// memberList is sorted by id.
type memberList []*member

func (l memberList) search(id skipplus.ID) (int, bool) {
	return slices.BinarySearchFunc(l, id, func(m *member, id skipplus.ID) int { return cmp.Compare(m.ID, id) })
}

func (l memberList) find(id skipplus.ID) *member {
	if i, found := l.search(id); found {
		return l[i]
	}
	return nil
}

func (l memberList) filter(keep func(*member) bool) (kept memberList) {
	for _, m := range l {
		if keep(m) {
			kept = append(kept, m)
		}
	}
	return kept
}

// bounds returns the places of the members in a range.
func (l memberList) bounds(ids skipplus.Range) (from, to int) {
	from, _ = l.search(ids.From)
	to, found := l.search(ids.To)
	if found {
		to++
	}
	return from, max(from, to)
}

func (l memberList) within(ids skipplus.Range) memberList { return l.around(ids, 0) }

func (l memberList) count(ids idSet) (count int) {
	for _, r := range ids {
		count += len(l.within(r))
	}
	return count
}

// around is within, with up to so many more on either side.
func (l memberList) around(ids skipplus.Range, more int) memberList {
	from, to := l.bounds(ids)
	return l[max(from-more, 0):min(to+more, len(l))]
}

// profileNear returns that of the nearest member that has given one. They answer roughly in order.
func (l memberList) profileNear(id skipplus.ID) alike.Text {
	place, _ := l.search(id)
	for away := range pageSize {
		for _, i := range [...]int{place - away, place + away} {
			if i >= 0 && i < len(l) && l[i].run != 0 {
				return l[i].profile
			}
		}
	}
	return alike.Text{}
}

// between returns the ids between the members that lie just outside some places.
func (l memberList) between(from, to int) skipplus.Range {
	ids := skipplus.WholeLine
	if from > 0 {
		ids.From = l[from-1].ID + 1
	}
	if to < len(l) {
		ids.To = l[to].ID - 1
	}
	return ids
}

// gap returns the ids between the members on either side of an id.
func (l memberList) gap(id skipplus.ID) skipplus.Range { return l.between(l.bounds(skipplus.Only(id))) }

// wants reports whether an id lies in a watched range, or nearer to one than any other member.
func (w *Watcher) wants(id skipplus.ID) bool {
	return w.covered.contains(id) || w.covered.overlaps(widened(w.members.gap(id)))
}

// prune drops the flanks that nearer ones have replaced, and what is no longer watched.
func (w *Watcher) prune() {
	if spare := func(m *member) bool { return !w.wants(m.ID) }; slices.ContainsFunc(w.members, spare) {
		w.members = slices.DeleteFunc(slices.Clone(w.members), spare)
	}
}

// add enters a gateway that is said to exist, if it is wanted and not yet there.
func (w *Watcher) add(gateway wire.Pointer, spread base.Time) {
	switch i, found := w.members.search(gateway.ID); {
	case found || !w.wants(gateway.ID):
	case len(w.members) >= MaxMembers:
		w.loseSight(skipplus.Only(gateway.ID), ReasonTooWide)
		w.listLater(skipplus.Only(gateway.ID), ReasonTooWide)
	default:
		m := newMember(listing{Pointer: gateway, provedAt: base.LongAgo})
		w.members, m.spread = slices.Insert(w.members, i, m), spread
		m.checkedAt = [...]base.Time{w.Self.Now, w.Self.Now}
		w.schedule(m, spread)
	}
}

// remove tells the clients that a member is down, and forgets it.
func (w *Watcher) remove(m *member, reason string, partitioned bool) {
	event := m.event(Down)
	if reason == ReasonSilent {
		event.Missed = wire.SpanOf(w.Self.Now - suspicion{w}.missedSince(m))
	}
	event.Partitioned, event.Reason, event.Returns = partitioned, reason, w.returnsOf(m)
	w.tell(m, event)
	if partitioned && !w.partitioned {
		w.goStale(skipplus.Only(m.ID), ReasonReach) // Only the next Synced can tell the clients that they are not cut off.
	}
	from, to := w.members.bounds(skipplus.Only(m.ID))
	w.members = slices.Delete(w.members, from, to)
	w.wake()
}
