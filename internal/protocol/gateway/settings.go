package gateway

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/census"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Workspace is the scratch memory that a gateway needs only during a call.
// Gateways that are never called at the same time may share one, which keeps it in the processor's cache,
// and lets them share the work on their rosters.
type Workspace struct {
	port   session.Workspace
	table  overlay.Workspace
	roster roster.Workspace
}

// Use replaces Config.Workspace.
func (g *Gateway) Use(workspace *Workspace) {
	g.port.Use(&workspace.port)
	g.table.Use(&workspace.table)
	g.roster.Use(&workspace.roster)
}

// SetKeys replaces Config.Keys.
func (g *Gateway) SetKeys(keys []wire.Key) {
	if g.config.Keys = keys; g.identity != nil {
		g.identity.keyring.SetFileKeys(keys)
		return
	}
	g.port.SetKeys(keys)
}

// SetSeeds replaces Config.Seeds and Config.SeedNames.
func (g *Gateway) SetSeeds(now base.Time, addresses []netip.AddrPort, names ...[]netip.AddrPort) {
	g.setClock(now)
	g.contacts.Knocks.SetSeeds(addresses)
	g.contacts.Knocks.NameSeeds(names)
}

// AnySeedSilent reports whether a seed at one of some addresses has not answered since the start.
func (g *Gateway) AnySeedSilent(addresses []netip.AddrPort) bool {
	return g.contacts.Knocks.AnySilentAmong(addresses)
}

// Introduce adds pointers to be proved before use, and kept until then.
func (g *Gateway) Introduce(now base.Time, pointers []wire.Pointer) {
	g.setClock(now)
	g.contacts.Introduce(pointers)
}

// Remembered returns the peers worth keeping on disk, in a stable order.
func (g *Gateway) Remembered() []wire.Pointer { return g.contacts.Remembered() }

// Heard returns those of the remembered peers that have answered at their addresses.
func (g *Gateway) Heard() []wire.Pointer { return g.contacts.Heard() }

// RecallHeard takes in Config.Heard late, after its pointers have been introduced.
func (g *Gateway) RecallHeard(peers []wire.Pointer) { g.contacts.NoteHeard(peers...) }

// FleetMemory is what a gateway knows of its fleet's size.
type FleetMemory = census.Memory

// Fleet returns what to keep on disk of the fleet's size, at no cost. The zero value should replace nothing.
func (g *Gateway) Fleet() FleetMemory { return g.census.Memory() }

// Roster is a gateway's list of the fleet's ids. It never changes, so another goroutine may read it.
type Roster = roster.Saved

// Roster returns what to keep on disk of that list, at no cost.
func (g *Gateway) Roster() Roster { return g.roster.Saved() }

// RosterTrusted reports whether that list has every acknowledged gateway, as far as can be told.
func (g *Gateway) RosterTrusted() bool { return g.roster.Trusted() }
