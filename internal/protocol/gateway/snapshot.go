package gateway

import (
	"math"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// TableSize returns the sizes of the stable and temporary sets, at no cost.
func (g *Gateway) TableSize() (stable, temporary int) {
	return len(g.table.Neighbors), g.contacts.Len()
}

// OwnLink is what a gateway has learned of its own link.
type OwnLink struct {
	// Address is where peers reach it, as far as it knows.
	Address netip.AddrPort
	// MeasuredRate is for a later run's Config, and zero if it is not known.
	MeasuredRate int
}

// OwnLink returns that, at no cost.
func (g *Gateway) OwnLink() OwnLink { return OwnLink{g.port.Address(), g.pacer.Gauge().Measured()} }

// Vitals are the parts of a Status that show how a start is going.
type Vitals struct {
	RosterTrusted bool
	SentDatagrams uint64
	SentBytes     uint64
	Lag           base.Time
}

// Vitals returns those, at little cost.
func (g *Gateway) Vitals(now base.Time) Vitals {
	return Vitals{g.roster.Trusted(), g.self.Counters.SentDatagrams, g.self.Counters.SentBytes, g.self.LagAt(now)}
}

// Status returns a snapshot, and changes nothing.
func (g *Gateway) Status(now base.Time) Status {
	status := Status{
		ID: g.self.ID, Network: g.self.Network, Bits: g.self.Bits, Address: g.port.Address(), Run: g.publisher.Run(), Joined: g.self.Joined, Stable: g.stable(),
		Temporary: g.contacts.Len(), Lost: g.lostPeers(), Hints: len(g.table.Hints.Entries),
		RosterIDs: g.Roster().Known.Len(), RosterTrusted: g.roster.Trusted(),
		Round: g.self.Round, Budget: g.self.Budget, LinkBytes: g.pacer.LinkBytes(), Link: g.pacer.Link(), Lag: g.self.LagAt(now), Peak: g.pacer.Peak(),
		Counters: g.self.Counters, Warnings: g.currentWarnings(now), Reach: g.census.Reach(),
	}
	if status.Reach.Partitioned() {
		status.Warnings = slices.Insert(status.Warnings, 0, base.Warning{Code: base.WarnPartitioned})
	}
	g.leaves.describe(now, &status)
	status.Neighbors = slices.Grow(status.Neighbors, len(g.table.Neighbors))
	for _, n := range g.table.Neighbors {
		status.Neighbors = append(status.Neighbors, Neighbor{Pointer: n.Pointer, Level: skipplus.Level(g.self.Bits, n.Bits), RoundTrip: n.RoundTrip()})
	}
	return status
}

// lostPeers counts each once, and none that is a neighbor at another address.
func (g *Gateway) lostPeers() int {
	lost := map[skipplus.ID]bool{}
	for _, peer := range g.contacts.Knocks.LostWithin(skipplus.Range{To: skipplus.MaxID}) {
		if g.table.Neighbors.Find(peer.ID) == nil {
			lost[peer.ID] = true
		}
	}
	return len(lost)
}

// stable reports whether nothing that this gateway knows would change its neighbors.
func (g *Gateway) stable() bool { return g.edgesInOrder() && !g.contacts.Unsettled() }

// edgesInOrder reports whether all neighbors answer, and no view names a wanted gateway that does not.
func (g *Gateway) edgesInOrder() bool {
	disturbed := slices.ContainsFunc(g.table.Neighbors, func(n *overlay.Neighbor) bool { return !n.InOrder() })
	return len(g.table.Neighbors) > 0 && !disturbed && !g.contacts.Blocked()
}

func (g *Gateway) currentWarnings(now base.Time) (warnings []base.Warning) {
	warnings = g.identity.warnings()
	isolated := g.Isolated()
	// Clients pass over an agent that warns so. One whose searches are answered reaches others than its neighbors.
	if isolated && now >= g.answeredUntil && !g.contacts.Twin.Yielded() {
		warnings = append(warnings, base.Warning{Code: base.WarnIsolated})
	}
	if !isolated && (g.join.HeldBySeed() || g.join.Adrift() && !g.census.Counted()) {
		warnings = append(warnings, base.Warning{Code: base.WarnSilentSeed, Peer: g.contacts.Knocks.UnreachedSeed()})
	}
	for _, warning := range g.self.RaisedWarnings(now) {
		// Every advertising gateway is told that it was heard. That is trouble only if nothing else arrives.
		if warning.Code != base.WarnUnreachableAddress || isolated || g.port.TurnedAway() {
			warnings = append(warnings, warning)
		}
	}
	keptOut := isolated && g.port.Misnamed()
	translated := g.port.Translated() || keptOut
	if translated && !g.config.Advertise.IsValid() {
		warnings = append(warnings, base.Warning{Code: base.WarnTranslatedAddress})
	}
	// A peer whose key is refused here gets through those that still take it. Its way is not to be opened.
	peer, ok := g.detector.Ways().Blocked(now)
	if ok && !slices.Contains(warnings, base.Warning{Code: base.WarnRetiredKey, Peer: peer}) && !slices.Contains(warnings, base.Warning{Code: base.WarnWrongKey, Peer: peer}) {
		warnings = append(warnings, base.Warning{Code: base.WarnRelayed, Peer: peer})
	}
	if degree := float64(len(g.table.Neighbors)); g.stable() && degree > 6*math.Log2(max(g.table.FleetSize(), degree+1)) {
		warnings = append(warnings, base.Warning{Code: base.WarnHighDegree})
	}
	if g.roster.Saved().Known.Len() > watch.MaxMembers {
		warnings = append(warnings, base.Warning{Code: base.WarnFleetTooLarge})
	}
	if g.config.Troubles != nil {
		warnings = append(warnings, g.config.Troubles()...)
	}
	return warnings
}
