package host

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A leaf is alone at its holder if it has lost the other site, which must then not be sure that it is off.
// The holder reports it to that site. It also has it in its own entry of the list, since it may be gone when
// that site restarts, with whatever disk.

// thinEvery is the least time between a change of that entry and one that only takes leaves out.
const thinEvery = 8 * time.Second

// noteAlone takes in a report of the leaves that only the other site holds. Their lack of a lease here shows nothing.
// It returns all that the sender has reported. One that is not listening may have lost some, so it takes none back.
func (h *Host) noteAlone(sender skipplus.ID, before []skipplus.ID, m *wire.Fellow) (after []skipplus.ID) {
	if len(before)+len(m.Alone) == 0 {
		return nil
	}
	after = slices.DeleteFunc(before, func(id skipplus.ID) bool {
		if base.Time(m.WaitedOut)*time.Second < h.keepaliveOf(id) || !m.Range.Contains(id) {
			return false
		}
		if e := h.leases.find(id); e != nil && e.aloneAt == sender {
			e.aloneAt = 0
			e.seal()
		}
		return true
	})
	for _, id := range m.Alone {
		e := h.leases.find(id)
		if e == nil && hostid.Serves(h.Self.ID, id) {
			e = h.add(id)
		}
		if e != nil {
			e.aloneAt, after = sender, append(after, id)
			e.seal()
		}
	}
	slices.Sort(after)
	return slices.Compact(after)
}

// noteReport follows the rounds of a holder that cannot have missed a leaf with this keep-alive.
func (f *fellow) noteReport(m *wire.Fellow, keepalive base.Time) {
	knowsAll := base.Time(m.WaitedOut)*time.Second >= max(keepalive, time.Second)
	f.briefing = knowsAll && (f.briefing || m.Range.From == 0)
	f.briefed = f.briefed || f.briefing && m.Range.To == skipplus.MaxID
}

// listAlone brings this host's entry up to date. A site that is missing has lost all leaves, and needs no word of that.
func (h *Host) listAlone(alone []skipplus.ID) {
	hosts, now := h.List.Hosts(), h.Self.Now
	own, listed := hosts.Find(h.Self.ID)
	if !listed || own.Pointer != h.entry().Pointer {
		return
	}
	if !slices.ContainsFunc(hosts.All(), func(other leaflist.Host) bool { return !h.sameSite(other.ID) && h.hears(other.ID) }) {
		alone = slices.DeleteFunc(slices.Clone(alone), func(id skipplus.ID) bool { return !own.Alone.MayHave(id) })
	}
	before := own.Alone
	if now >= h.enlisting.thinAt && h.listens() {
		own.Alone = leaflist.Filter{}
	}
	for _, id := range alone {
		own.Alone.Add(id)
	}
	if own.Alone != before {
		h.enlisting.thinAt = now + thinEvery
		h.List.Declare(own)
	}
}

// recallAlone takes a holder's entry for its report, until it has given this run a whole one.
func (h *Host) recallAlone() {
	for _, holder := range h.List.Hosts().All() {
		other, known := h.fellows.byID[holder.ID]
		if h.sameSite(holder.ID) || other.briefed || holder.Alone.Empty() {
			continue
		}
		var report wire.Fellow
		for id := range h.List.Saved().Within(skipplus.WholeLine) {
			if !holder.Alone.MayHave(id) {
				continue
			}
			ranking := h.List.Hosts().Rank(id)
			if e := h.leases.find(id); ranking.Has(holder.ID) && (e == nil || e.boot == 0) {
				report.Alone = append(report.Alone, id)
			}
		}
		if !known {
			other.heardAt = base.LongAgo
		}
		other.alone = h.noteAlone(holder.ID, other.alone, &report)
		h.fellows.byID[holder.ID] = other
	}
}
