package watch

import (
	"cmp"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// listing is what the clients have been told of a gateway. Its run is zero until they have been told anything.
type listing struct {
	wire.Pointer
	profile []byte
	twin    netip.AddrPort
	run     uint32
	suspect bool
	// untold: some client has yet to be told that it is up.
	untold bool
}

func (l *listing) event(kind Kind) Event {
	return Event{Kind: kind, Gateway: l.Pointer, Run: l.run, Profile: l.profile, Twin: l.twin}
}

// member is a gateway in a watched range, or a flank: the nearest one outside.
type member struct {
	listing
	// lead is the address at which it was last said to be.
	lead netip.AddrPort
	// boot, heardAt and watchers are those of its last word.
	boot      uint64
	heardAt   base.Time
	roundTrip base.Time
	watchers  uint16

	// hail is open until it is answered. Its next try, or the next hail, is due at hailAt.
	hail   base.Challenge
	hailAt base.Time
	// askedAt is when a word was first wanted of it, or never. Its hail may still be waiting for the pace.
	askedAt base.Time
	// accusedAt is when there was first reason to think it gone, or never. Only a later search may confirm that.
	accusedAt base.Time
	// foundAt is when a search last cleared it, if it has not answered since.
	foundAt base.Time

	// sees is the farthest id on each side before its adjacent neighbor, as it last said, at toldAt.
	sees   [2]skipplus.ID
	toldAt base.Time

	// doubted, departed and lostPower are what its neighbors have said since its last word.
	doubted, departed, lostPower bool
	// owed: the list cannot be vouched for until it has answered and taken the lease.
	owed bool
}

func (m *member) unsettled() bool {
	return m.owed || m.run == 0 || m.suspect || m.accusedAt != base.Never
}

// roster is sorted by id.
type roster []*member

func (r roster) search(id skipplus.ID) (int, bool) {
	return slices.BinarySearchFunc(r, id, func(m *member, id skipplus.ID) int { return cmp.Compare(m.ID, id) })
}

func (r roster) find(id skipplus.ID) *member {
	if i, found := r.search(id); found {
		return r[i]
	}
	return nil
}

// bounds returns the places of the members in a range.
func (r roster) bounds(ids skipplus.Range) (from, to int) {
	from, _ = r.search(ids.From)
	to, found := r.search(ids.To)
	if found {
		to++
	}
	return from, max(from, to)
}

func (r roster) within(ids skipplus.Range) roster {
	from, to := r.bounds(ids)
	return r[from:to]
}

// around is within, with up to so many more on either side.
func (r roster) around(ids skipplus.Range, more int) roster {
	from, to := r.bounds(ids)
	return r[max(from-more, 0):min(to+more, len(r))]
}

// gap returns the ids between the members on either side of an id.
func (r roster) gap(id skipplus.ID) skipplus.Range {
	from, to := r.bounds(only(id))
	gap := wholeLine
	if from > 0 {
		gap.From = r[from-1].ID + 1
	}
	if to < len(r) {
		gap.To = r[to].ID - 1
	}
	return gap
}

// wants reports whether an id lies in a watched range, or nearer to one than any other member.
func (w *Watcher) wants(id skipplus.ID) bool {
	return w.covered.contains(id) || w.covered.overlaps(widened(w.roster.gap(id)))
}

// enroll adds a gateway that is said to exist, if it is wanted and not yet there, with about so many watchers.
func (w *Watcher) enroll(pointer wire.Pointer, watchers uint16) (added bool) {
	i, found := w.roster.search(pointer.ID)
	if found || !w.wants(pointer.ID) {
		return false
	}
	if len(w.roster) >= MaxMembers {
		w.disown(only(pointer.ID), ReasonTooWide)
		w.surveyLater(only(pointer.ID))
		return false
	}
	m := &member{listing: listing{Pointer: pointer}, lead: pointer.Address, watchers: watchers, heardAt: base.LongAgo, toldAt: base.LongAgo, foundAt: base.LongAgo, hailAt: base.Never, askedAt: base.Never, accusedAt: base.Never}
	w.roster = slices.Insert(w.roster, i, m)
	w.summon(m, spreadFor(watchers))
	return true
}

// dismiss tells the clients that a gateway is down. The caller takes it off the roster.
func (w *Watcher) dismiss(m *member) {
	if m.run == 0 {
		return
	}
	event := m.event(Down)
	event.Partitioned = w.Partitioned()
	switch {
	case !m.departed:
		event.Reason = ReasonSilent
	case m.lostPower:
		event.Reason = ReasonPower
	default:
		event.Reason = ReasonLeft
	}
	w.tell(event)
}

// drop takes a gateway off the roster. A range that this leaves empty needs its flanks found.
func (w *Watcher) drop(m *member) {
	if i, found := w.roster.search(m.ID); found {
		w.roster = slices.Delete(w.roster, i, i+1)
	}
	gap := w.roster.gap(m.ID)
	from, to := w.covered.meeting(gap)
	for _, r := range w.covered[from:to] {
		if !r.Contains(m.ID) && intersection(r, gap) == r {
			w.survey(r)
		}
	}
	w.wake()
}

// prune drops the flanks that nearer ones have replaced.
func (w *Watcher) prune() {
	var spare []*member
	for _, m := range w.roster {
		if !w.wants(m.ID) {
			spare = append(spare, m)
		}
	}
	if len(spare) > 0 {
		w.roster = slices.DeleteFunc(w.roster, func(m *member) bool {
			_, found := roster(spare).search(m.ID)
			return found
		})
	}
}
