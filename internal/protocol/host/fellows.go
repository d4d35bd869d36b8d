package host

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// missingAfter is how long another host may be silent before origins are told not to wait for it.
	missingAfter = 5 * time.Second
	// aloneRoom is what a Fellow has for its ids.
	aloneRoom = session.MaxMessageBytes - 48
)

// fellows are the other hosts.
type fellows struct {
	byID map[skipplus.ID]fellow
	// wokeAt is when this host began to listen for them.
	wokeAt base.Time
	// aloneFrom is where the next report of leaves that are alone begins.
	aloneFrom skipplus.ID
}

type fellow struct {
	heardAt base.Time
	unsure  bool
	// alone are the leaves that it has reported, in order.
	alone []skipplus.ID
	// briefing: a round of its reports has begun in this run. briefed: one has ended too.
	briefing, briefed bool
}

func (f *fellows) audit(now base.Time, hosts *leaflist.Hosts) {
	f.wokeAt = min(f.wokeAt, now)
	maps.DeleteFunc(f.byID, func(id skipplus.ID, other fellow) bool {
		_, listed := hosts.Find(id)
		return !listed || other.heardAt > now
	})
}

func (h *Host) sameSite(other skipplus.ID) bool { return hostid.Site(other) == hostid.Site(h.Self.ID) }

func (h *Host) hears(other skipplus.ID) bool {
	known, ok := h.fellows.byID[other]
	return ok && h.Self.Now-known.heardAt < missingAfter
}

func (h *Host) misses(other skipplus.ID) bool {
	return other != h.Self.ID && !h.hears(other) && h.Self.Now-h.fellows.wokeAt >= missingAfter
}

func (h *Host) missing() (ids []skipplus.ID) {
	for _, other := range h.List.Hosts().All() {
		if h.misses(other.ID) {
			ids = append(ids, other.ID)
		}
	}
	return ids
}

// sharesLink reports whether the leaves that reach another host would try this one too.
func (h *Host) sharesLink(other skipplus.ID) bool {
	return h.sameSite(other) && hostid.SameRegion(other, h.Self.ID)
}

func (h *Host) fellowUnsure() bool {
	for id, other := range h.fellows.byID {
		if other.unsure && h.sharesLink(id) && h.hears(id) {
			return true
		}
	}
	return false
}

// greetFellows speaks to each other host.
// The other site is also told which leaves have lost it, a part at a time if they are many.
func (h *Host) greetFellows(alone []skipplus.ID) {
	f, l := &h.fellows, &h.listening
	plain := wire.Fellow{
		List: h.List.Saved().Sum(), Quiet: wire.SpanOf(h.Self.Now - l.heardAt), Unsure: l.unsure(),
		WaitedOut: uint16(h.waitedOut() / time.Second),
	}
	report := plain
	slices.Sort(alone)
	first, _ := slices.BinarySearch(alone, f.aloneFrom)
	rest := skipplus.Range{From: f.aloneFrom, To: skipplus.MaxID}
	report.Alone, report.Range = wire.FittingIDs(slices.Values(alone[first:]), rest, aloneRoom)
	f.aloneFrom = report.Range.To + 1
	for _, other := range h.List.Hosts().All() {
		switch {
		case other.ID == h.Self.ID:
		case h.sameSite(other.ID) || h.misses(other.ID):
			h.Pacer.Post(pacer.Notices, other.Address, &plain)
		default:
			h.Pacer.Post(pacer.Notices, other.Address, &report)
		}
	}
	h.reportStrays(plain)
}

// OnFellow takes in another host's word.
func (h *Host) OnFellow(from *session.Sender, m *wire.Fellow) {
	h.List.Compare(from.Address, m.List)
	_, listed := h.List.Hosts().Find(from.ID)
	if !listed || from.ID == h.Self.ID {
		return
	}
	other, now := h.fellows.byID[from.ID], h.Self.Now
	other.heardAt, other.unsure = now, m.Unsure
	if quiet := m.Quiet.Duration(); h.sharesLink(from.ID) && quiet < safety.HostQuiet {
		h.listening.hearInSite(now - quiet)
	}
	h.noteStrays(m.Strays)
	if !h.sameSite(from.ID) {
		other.alone = h.noteAlone(from.ID, other.alone, m)
		other.noteReport(m, h.listening.longest)
	}
	h.fellows.byID[from.ID] = other
}
