package veto

import (
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
)

// mostlyIdle is the share of its datagrams in which a relay may say that it is full, and still have room for strangers.
const mostlyIdle = 0.2

// wayOut names the relay that has last served a gateway which reaches only a few hubs, if that has room. Any other gateway has none.
func (v *Thrift) wayOut() (way session.WayOut) {
	if !v.Port.HasPaths() || v.fullShare > mostlyIdle || !v.wellRelayed() || v.count(v.answersDirectly) > mostHubs {
		return way
	}
	newest := v.Self.Now - safety.VetoLasts
	for _, n := range v.Table.Neighbors {
		if v.answersDirectly(n) {
			way.Direct = append(way.Direct, n.Address)
		} else if !n.Doubted() && n.RelayedAt > newest {
			way.Relay, newest = v.Port.NextHop(n.Address), n.RelayedAt
		}
	}
	return way
}
