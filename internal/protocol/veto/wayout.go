package veto

import (
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
)

// A relay has room for strangers once it has not been full for roomAfter. A hub with the default budget would otherwise stay so.
const roomAfter = 2 * safety.VetoLasts

// wayOut names the relay that has last served a gateway which reaches only a few hubs, if that has room. Any other gateway has none.
func (v *Thrift) wayOut() (way session.WayOut) {
	if !v.Port.HasPaths() || (v.Self.Now-v.fullAt).Abs() < roomAfter || !v.wellRelayed() || v.count(v.answersDirectly) > mostHubs {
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
