package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
)

// goodbyes finds those that an agent has heard while the client's stream was broken. A new stream only leaves their gateways out.
type goodbyes struct {
	// listed has the boot number of each gateway that this stream has up. Missing are those of earlier streams that it has yet to name.
	listed, missing map[directory.ID]uint32
	// By the agent's clock, heardAt is the time of its last event, and brokeAt that of the last before any went missing.
	heardAt, brokeAt time.Time
}

func (g *goodbyes) beginStream() {
	if g.listed == nil {
		g.listed, g.missing = map[directory.ID]uint32{}, map[directory.ID]uint32{}
	}
	if len(g.missing) == 0 {
		g.brokeAt = g.heardAt
	}
	maps.Copy(g.missing, g.listed)
	clear(g.listed)
}

// before returns the downs that belong before an event. An agent that has no record, or is slow to give it, leaves the gateways silent.
func (g *goodbyes) before(ctx context.Context, a *agent, event directory.Event) (downs []arrival) {
	g.heardAt = cmp.Or(event.Time, g.heardAt)
	switch id := event.Gateway.ID; {
	case event.Kind == directory.EventUp:
		g.listed[id] = event.Gateway.Boot
		delete(g.missing, id)
	case event.Kind == directory.EventDown:
		delete(g.listed, id)
		delete(g.missing, id)
	case event.Kind == directory.EventSynced && len(g.missing) > 0:
		for _, list := range []deathList{a.dark, a.retired} {
			for _, dark := range g.recorded(ctx, a, list) {
				if g.missed(dark) {
					downs = append(downs, arrival{Event: downOf(dark, event), follows: g.missing[dark.Gateway.ID]})
				}
				delete(g.missing, dark.Gateway.ID)
			}
		}
		g.missing = map[directory.ID]uint32{}
	}
	return downs
}

// missed reports whether a death is the goodbye of a missing run, or of a later one that came and went during the break.
func (g *goodbyes) missed(dark directory.Dark) bool {
	boot, missing := g.missing[dark.Gateway.ID]
	if !missing || dark.Reason == "silent" {
		return false
	}
	return boot == dark.Gateway.Boot || dark.Time.After(g.brokeAt)
}

func downOf(dark directory.Dark, synced directory.Event) directory.Event {
	return directory.Event{
		Kind: directory.EventDown, Gateway: dark.Gateway, Reason: dark.Reason, Time: dark.Time, After: dark.After,
		Outage: dark.Outage, Partitioned: synced.Partitioned, Steady: synced.Steady,
	}
}

// deathList reads an agent's dark or retired gateways.
type deathList func(context.Context, []directory.Range) ([]directory.Dark, error)

func (a *agent) dark(ctx context.Context, ranges []directory.Range) ([]directory.Dark, error) {
	outage, err := a.outage(ctx, ranges)
	return outage.Dark, err
}

func (g *goodbyes) recorded(ctx context.Context, a *agent, list deathList) []directory.Dark {
	if len(g.missing) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, grace+4*a.pulse.leastRoundTrip()) // That allows for the handshakes.
	defer cancel()
	var ranges []directory.Range
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(g.missing)), 1+len(g.missing)/directory.MaxWatchedRanges) {
		ranges = append(ranges, directory.Range{From: ids[0], To: ids[len(ids)-1]})
	}
	deaths, _ := list(ctx, ranges) // Any pages that have come are true.
	return deaths
}
