package host

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A stray is a leaf whose holder new hosts have pushed out of its ranking, so that nobody asks that one about it.
// The holder tells the leaf of its new hosts. Until it has come, the first of those takes the holder's word for a lease.

const (
	// strayLasts is how long such a word holds. It is repeated at each sweep.
	strayLasts = 15 * time.Second
	// A stray is told up to strayTries times, strayGap apart. It pays for each, and does not say that it has moved.
	strayTries, strayGap = 3, 4 * time.Second
)

// strays are those that this host holds.
type strays struct {
	// hosts is the digest of those by which they were found.
	hosts uint32
	byID  map[skipplus.ID]stray
}

type stray struct {
	tries  uint8
	toldAt base.Time
}

// findStrays is for each change of the hosts, and each audit.
func (h *Host) findStrays() {
	hosts, found := h.List.Hosts(), map[skipplus.ID]stray{}
	_, listed := hosts.Find(h.Self.ID)
	for id, e := range h.leases.byID {
		if e == nil || h.Self.Now >= e.until || !listed {
			continue
		}
		if ranking := hosts.Rank(id); !ranking.Has(h.Self.ID) {
			found[id] = h.strays.byID[id]
		}
	}
	h.strays = strays{hosts.Digest(), found}
}

// reportStrays tells each its new hosts, and the first of those in this site of it.
func (h *Host) reportStrays(plain wire.Fellow) {
	hosts := h.List.Hosts()
	if h.strays.hosts != hosts.Digest() {
		h.findStrays()
	}
	byHost := map[skipplus.ID][]skipplus.ID{}
	for _, id := range slices.Sorted(maps.Keys(h.strays.byID)) {
		ranking := hosts.Rank(id)
		if ranked := ranking.In(hostid.Site(h.Self.ID)); len(ranked) > 0 && h.Leased(id) {
			byHost[ranked[0]] = append(byHost[ranked[0]], id)
			h.redirect(h.leases.find(id))
		}
	}
	for _, host := range hosts.All() {
		for ids := byHost[host.ID]; len(ids) > 0; ids = ids[len(plain.Strays):] {
			plain.Strays, _ = wire.FittingIDs(slices.Values(ids), skipplus.WholeLine, aloneRoom)
			h.Pacer.Post(pacer.Notices, host.Address, &plain)
		}
	}
}

// redirect waits until every member knows of the new hosts.
func (h *Host) redirect(e *entry) {
	s, now := h.strays.byID[e.id], h.Self.Now
	if s.tries >= strayTries || s.tries > 0 && now-s.toldAt < strayGap {
		return
	}
	hosts := h.hostsOf(e.id)
	stays := slices.ContainsFunc(hosts, func(host wire.Pointer) bool { return host.ID == h.Self.ID })
	if len(hosts) > 0 && !stays && len(h.outcomes) < h.Self.Budget {
		h.strays.byID[e.id] = stray{s.tries + 1, now}
		h.owe(&h.outcomes, owed{to: e.source, message: &wire.Held{Hosts: hosts}})
	}
}

// noteStrays takes in a holder's word, but for the leaves that have come since.
func (h *Host) noteStrays(ids []skipplus.ID) {
	now := h.Self.Now
	for _, id := range ids {
		e := h.leases.find(id)
		if e == nil && hostid.Serves(h.Self.ID, id) {
			e = h.add(id)
		}
		if e == nil || e.boot != 0 && now-e.heardAt < h.keepaliveOf(id)+safety.Grace {
			continue
		}
		e.strayUntil = now + strayLasts
		e.seal()
	}
}
