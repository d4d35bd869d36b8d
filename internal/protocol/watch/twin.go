package watch

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// rival is a second gateway with a member's id. Few members have one, so the others take no room for it.
type rival struct {
	address netip.AddrPort
	// awaited: the run that is listed has said goodbye. afterGasp: that was a last gasp.
	awaited, afterGasp bool
}

// rivalAt returns nil for an address that is not valid.
func rivalAt(address netip.AddrPort) *rival {
	if !address.IsValid() {
		return nil
	}
	return &rival{address: address}
}

func (l *listing) twin() netip.AddrPort {
	if l.rival == nil {
		return netip.AddrPort{}
	}
	return l.rival.address
}

// awaitTwin follows the goodbye of a member that has a twin. The id is down only if that has gone too, which a search decides.
func (w *Watcher) awaitTwin(m *member, goodbye *wire.Goodbye) {
	if m.rival.awaited {
		return
	}
	m.rival.awaited, m.rival.afterGasp = true, goodbye.Power
	w.follow(m, wire.Pointer{ID: m.ID, Address: m.rival.address})
	w.doubt(m)
}

// whyAbsent returns the reason for the down of a member that a search has left out.
func (l *listing) whyAbsent() string {
	if l.rival != nil && l.rival.awaited {
		return reasonFor(l.rival.afterGasp)
	}
	return ReasonSilent
}
