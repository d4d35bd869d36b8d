package veto

import (
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A relay has room for strangers once it has not been full for roomAfter. A hub with the default budget would otherwise stay so.
const roomAfter = 2 * safety.VetoLasts

func (v *Load) reachesOnlyHubs() bool {
	return v.Port.HasPaths() && v.wellRelayed() && v.count(v.answersDirectly) <= mostHubs
}

// Hub returns a relay of a gateway that reaches only a few hubs. It reaches across, long before that gateway hears it named as a way.
func (v *Detours) Hub() (hub wire.Pointer, found bool) {
	if len(v.detours) == 0 || !v.reachesOnlyHubs() {
		return hub, false
	}
	return v.detours[v.Self.Random.IntN(len(v.detours))].way, true
}

// wayOut names the relay that has last served a gateway which reaches only a few hubs, if that has room. Any other gateway has none.
func (v *Thrift) wayOut() (way session.WayOut) {
	if (v.Self.Now-v.fullAt).Abs() < roomAfter || !v.reachesOnlyHubs() {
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
