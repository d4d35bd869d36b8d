package gateway

import (
	"maps"
	"math"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// raised is the last cause of a warning.
type raised struct {
	at   Time
	peer netip.AddrPort
}

func (g *Gateway) warn(code WarningCode, peer netip.AddrPort) { g.warnings[code] = raised{g.now, peer} }

func (g *Gateway) warned(code WarningCode, within Time) bool {
	cause, ok := g.warnings[code]
	return ok && cause.at <= g.now && g.now-cause.at < within
}

// TableSize returns the sizes of the stable and temporary sets, at no cost.
func (g *Gateway) TableSize() (stable, temporary int) { return len(g.neighbors), len(g.leads.entries) }

// Status returns a snapshot, and changes nothing.
func (g *Gateway) Status(now Time) Status {
	status := Status{
		ID: g.id, Bits: g.bits, Address: g.address.current, Joined: g.joined, Stable: g.calm(),
		Temporary: len(g.leads.entries), Lost: len(g.lost), Hints: len(g.hints.entries),
		Round: g.config.Round, Budget: g.config.Budget, Peak: g.gate.peak, LinkRate: g.gate.link.rate(),
		Counters: g.counters, Warnings: g.currentWarnings(now),
	}
	status.Neighbors = slices.Grow(status.Neighbors, len(g.neighbors))
	for _, n := range g.neighbors {
		status.Neighbors = append(status.Neighbors, Neighbor{Pointer: n.Pointer, Level: skipplus.Level(g.bits, n.bits), RoundTrip: n.roundTrip})
	}
	return status
}

func (g *Gateway) currentWarnings(now Time) (warnings []Warning) {
	isolated := !slices.ContainsFunc(g.neighbors, func(n *neighbor) bool { return !n.doubted })
	if isolated && !g.twin.yielded {
		warnings = append(warnings, Warning{Code: WarnIsolated})
	}
	for _, code := range slices.Sorted(maps.Keys(g.warnings)) {
		// Every advertising gateway is told that it was heard. That is trouble only if nothing else arrives.
		if g.warned(code, warnFor-(now-g.now)) && (code != WarnUnreachableAddress || isolated) {
			warnings = append(warnings, Warning{Code: code, Peer: g.warnings[code].peer})
		}
	}
	if degree := float64(len(g.neighbors)); g.calm() && degree > 6*math.Log2(max(g.fleetSize(), degree+1)) {
		warnings = append(warnings, Warning{Code: WarnHighDegree})
	}
	return warnings
}
