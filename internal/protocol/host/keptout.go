package host

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A gateway that has been trying to join for keptOutAfter is kept out. It is forgotten once it has not called for callsEvery.
	keptOutAfter, callsEvery = time.Minute, 3 * time.Minute
	// maxJoiners are followed.
	maxJoiners = 1024
	// MaxKeptOut are named to another gateway.
	MaxKeptOut = 8
)

// joiners are the gateways that have called this host as members, and had not joined. One that never does is behind
// NAT or reaches only the hosts, and should be a leaf. Nothing else would tell a center that it runs.
type joiners map[skipplus.ID]joiner

type joiner struct {
	source      netip.AddrPort
	first, last base.Time
}

// NoteCall takes in a member's Sync.
func (h *Host) NoteCall(id skipplus.ID, source netip.AddrPort, joined bool) {
	known, follows := h.joiners[id]
	switch now := h.Self.Now; {
	case joined:
		delete(h.joiners, id)
	case follows && now-known.last < callsEvery:
		h.joiners[id] = joiner{source, known.first, now}
	case follows || len(h.joiners) < maxJoiners:
		h.joiners[id] = joiner{source, now, now}
	}
}

func (js joiners) audit(now base.Time) {
	maps.DeleteFunc(js, func(_ skipplus.ID, j joiner) bool { return j.last > now || now-j.last >= callsEvery })
}

// keptOut returns them in order, each with the address that its calls come from. One that has become a leaf is not.
func (h *Host) keptOut() (gateways []wire.Pointer) {
	for _, id := range slices.Sorted(maps.Keys(h.joiners)) {
		j, e := h.joiners[id], h.leases.byID[id]
		becameLeaf := e != nil && e.heardAt > j.last
		if j.last-j.first >= keptOutAfter && h.Self.Now-j.last < callsEvery && !becameLeaf {
			gateways = append(gateways, wire.Pointer{ID: id, Address: j.source})
		}
	}
	return gateways
}
